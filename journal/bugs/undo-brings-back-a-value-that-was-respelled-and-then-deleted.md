# An undo brought back a value that was respelled and then deleted

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job put two addresses in lower case, and an administrator deleted one. The undo gave it back in its old spelling.

**Cause.** The replay compared bytes.

**Fix.** Someone else's add or delete counts for every spelling and stored form of the value.

**Test.** `MeaningUndoTest.aRespelledValueThatSomeoneDeletedStaysOut`
