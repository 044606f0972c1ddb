# A second idle limit that returns bars active accounts

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** Two policies lose their `ratchetMaxIdle`. Long after, two undos put them back. Everyone under the second is dormant at once.

**Cause.** The limit that has just returned passes for one that kept the recording of sign-ins on.

**Fix.** A limit that was off for over half of its length counts from its return, whatever other policies have.

**Test.** `BarUndoTest.soDoesALimitThatReturnsAfterAnother`.
