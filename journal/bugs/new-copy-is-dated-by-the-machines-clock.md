# A new copy was dated by the machine's clock

**Found by** a model, in black-box testing of real servers.

**How it showed.** A read-only server on a machine with a slow clock copied the directory anew, with no restart. A poll by time missed all that came with the copy.

**Cause.** A switch of copies begins a new run, with a new clock. The copy was opened and dated before the gate had told that clock how far the cluster's time is ahead.

**Fix.** The clock is resumed before the copy is opened. A start [needs more care](restart-that-mends-a-fast-clock-hides-changes-from-a-poll.md).

**Test.** `FollowerGateTest.theClockOfANewCopyIsResumedBeforeThatHasAGate`, which does not cover the order in `FollowerRun`. We ran the steps above on real servers too.
