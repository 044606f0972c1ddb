# An open intent counts as given up

**Found by** the simulator, in seeds 2576 and 7400946 of two builds before 0.8.0: "s0 took a change that a reopen had given up".

**How it showed.** All servers went back to their snapshots and were reopened. Four seconds after they served again, three conditional writes appeared that the lost history had also made. A later disk had just been put in, but it was refused and passed nothing on.

**Cause.** The snapshots held the writes' intents. A new owner makes the changes of all open intents, since one of them may have been acknowledged, and the voters seek an owner for them after a few seconds. So the writes came from the disks that the operator chose to keep.
The simulator calls a cluster settled while an intent is open. `OldImages` then counts as given up whatever the later disk has and no settled journal does, which includes those changes.

**Fix.** The servers were right: a write that was under way has an unknown outcome, and may appear later. The episode now counts the change of an intent on a reopened disk as held by that disk, which it is. Seed 7400946 then passes on the build that it had failed.
Settling could instead have waited until no intent is open. That needs a look into each core, and would never again play a snapshot that is taken during a conditional write.

**Test.** `ReopenHistoriesTest.anIntentOnMondaysDisksIsMadeAndNothingElse`.
