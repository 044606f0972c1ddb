# A damaged server with nothing to give waited for a suspect witness

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** One server found damage while a witness got a new token. Each waited for the other for ever.

**Cause.** A copy that is not proven to hold the journal's damaged part was refused while any witness was suspect. That protects the
last copy of a write. But in four traced seeds the sound part had no change at all, or only one.

**Fix.** A suspect witness holds up a repair only if a client's write that the copy lacks might still be read: from the journal's sound
part, or from entries that open and have shown more than a sound summary accounts for. Then the two still wait, because a new
token cannot be told from a revert. The cost: if the witness really was reverted, and the read errors would have passed, a write
that only the unreadable part holds is now left behind in the `damaged-` folder.

**Test.** `DamageHistoriesTest.remainsThatHoldNoWriteDoNotWaitForAWitnessWithANewToken`, and for the other side
`aSoundStoreIsNotGivenUpWhileItsWitnessIsSuspect`.

**Still open.** This frees one of the four seeds. Two still wait because the disk might yield a write. The fourth waits for a witness
that is dead, which the status does not name.
