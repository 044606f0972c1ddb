# An open intent counts as given up

**Found by** the simulator, in seed 2576 of a build before 0.8.0: "s0 took a change that a reopen had given up".

**How it showed.** All servers went back to their snapshots and were reopened. Four seconds after they served again, three conditional writes appeared that the lost history had also made. A later disk had just been put in, but it was refused and passed nothing on.

**Cause.** The snapshots held the writes' intents. A new owner makes the changes of all open intents, since one of them may have been acknowledged, and the voters seek an owner for them after a few seconds. So the writes came from the disks that the operator chose to keep.
The simulator calls a cluster settled while an intent is open. `OldImages` then counts as given up whatever the later disk has and no settled journal does, which includes those changes.

**Fix.** None yet. We think that the servers are right and the episode is wrong: a write that was under way has an unknown outcome, and may appear later. Settling could wait until no intent is open. That asks more of the servers and excuses nothing, but moves the timing of many seeds.

**Test.** `ReopenHistoriesTest.anIntentOnMondaysDisksStillCountsAsGivenUp` expects the checker to fail. No later disk takes part in it.
