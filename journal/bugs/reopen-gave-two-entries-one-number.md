# After a `reopen`, two entries had one number

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** Two servers went back to Monday and were reopened, while a third that had joined on Tuesday was off. New entries got the `objectSid`s of Tuesday's, and both were live once the third returned.

**Cause.** A `reopen` skipped only the pools in the host's note, and no note was written before 8,192 claims, since a whole restore has a margin of its own. With a backup on every server nothing was skipped at all.
The simulator's checker excuses a repeat whenever the voters may have forgotten a claim, so no seed could fail.

**Fix.** Every [way of going back](../going-back.md) skips the note and a margin that grows with the disk's age, and moves the window. The note is written from the first start.

**Test.** `GoingBackTest`, whose `noPoolThatTuesdayCouldClaimIsClaimedAgain` needs no luck in the draws.
