# An undo in a cut erased a later conditional write

**Found by** a model, by reading a change and testing it on real servers.

**How it showed.** At the heal, a password that had been set under an assertion was void, and the old manager was back.

**Cause.** Both writes took the version that they read plus one, and the undo won by its time.

**Fix.** A conditional edit steps by two.

**Test.** `ConditionalEditsTest.aBackdatedWriteStillLoses`.
