# `follow` of a small 389-ds lifts every lockout

**Found** before release, by a model that tried to break the fix for ["In step"](follow-misses-a-reload-of-389.md) against a real 389-ds. A lockout of 300 s that Ratchet had made was gone after 2 s.

**Cause.** That fix compared everything every 4 s, and a comparison overwrites whatever differs in the cluster.

**Fix.** The old server is [compared with its own last listing](../proof-of-being-in-step.md), and only what has changed there is read.

**Test.** `RelistingsTest`.
