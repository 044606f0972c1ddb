# A replay met a mount, and the server copied the whole directory

**Symptom.** While 43M changes spread through 13 sites in [the trial at full size](../the-fleet-at-full-size.md), ten servers made 13 whole copies of 10 GB. Each took 78 to 241 s where we looked, and one nearly filled a disk. No journal had been trimmed.

**Cause.** A server shunned a source's layers for 5 s in two cases: when they were of no use, and when a replay merely seemed better, as when fetches no longer gain on the backlog. But a source that has mounted changes has none of them in its journal.
The replay stopped at that mount. With the layers shunned, the planner took its last resort.

**Why no test saw it.** Every test of a long heal had two sites, where the source's journal holds the whole backlog. In the simulator a copy takes 40 ms and breaks no promise.

**Fix.** The preference for a replay is kept apart from shunning, and ends when the journal cannot supply. `BackToLayersTest` passes a backlog through three sites, and fails without that.

## A server that never left its replay

After its copy, one of the ten began to replay 32M changes from another site. Nine minutes later it was still at its gate, and had applied nothing for eight of them. Its mates had long mounted the backlog.

We have only its log and its use of the machine. They fit this: it had already prepared to open, so the replay was paced like a serving server's, but only a server that served ever tried layers again.
Now both do. In the simulator such a server never asked again before, and now opens after 20 s instead of 30. **Why its witnesses' confirmations stopped is not known,** and the fix has not met this case on real machines.
