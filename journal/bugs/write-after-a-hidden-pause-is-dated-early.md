# A write just after a pause that no clock shows is dated early

**Found by** random seeds, once a model had made them judge dates. Seed 1878 dated a write 2.8 s early. It has not been shown on real servers.

**How it showed.** A server is paused, and both its uptime and its wall clock miss the pause. Its next writes bear a date that is early by the length of the pause.
Such a write can lose to an earlier one that its server had not seen.

**Cause.** A server keeps the cluster's time against its uptime, and asks each peer for the time every 2 s. Nothing tells it to ask sooner.

**No fix.** The machine holds no evidence of the pause, so only a peer can tell it.

- A write could wait for a fresh reading from a peer. That adds a round trip to every write.
- A witness could refuse a change whose date is too early. A refusal after the journal has the change is a new step in the protocol, and a delayed change looks the same.
- Asking more often shortens the window, and never closes it.

**Test.** `ClockHistoriesTest.aWriteJustAfterAPauseThatNoClockShowsIsDatedEarly` expects the check to fail.
