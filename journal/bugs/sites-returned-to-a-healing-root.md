# Sites returned to a root that was still healing

**Symptom.** In [the trial at full size](../the-fleet-at-full-size.md), the root site fetched 43M changes for 50 s. From 32 s on, other sites moved their WAN links back to it, and writes then timed out in three sites.
We first blamed the [needless copies](replay-met-a-mount-and-copied-everything.md) that those sites had just made. The timeline showed that the failures began with the first move.

**Cause.** A server leaves a working parent for a better one when both hold the same, or after three seconds in which they come no closer. Layers on their way move no head, so a fetch looked like a stalled tree.
The new parent could then confirm nothing until it had mounted.

**Fix.** The wait grows by a second for each 100,000 changes between the two. It stays finite, because the tree may really have stalled.
In the simulator the slowest write in the other sites took 12 s before, and now takes under one. The fix has not run on real machines.
