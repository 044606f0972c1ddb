# An undo put back a member whom someone had removed by name

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job deleted an administrator's account, renamed it, or deleted it and added it anew. Someone removed its DN from the administrators' group, with success. After an undo with exit 0, she was an administrator again.

**Cause.** The history has the removal under the entry that had the DN then, or as a name that no entry had. The undo held only replaces against the entries that void changes had put out of reach.

**Fix.** The groups of an entry with a void rename, or below one, are part of the undo too. `PastNames` works out the DN that the client wrote, and the DN that each such member would have had then. If they are equal, the member goes. The entry that the removal did reach stays out as well, since the history cannot say which of the two was meant.

**Test.** `RemovedByNameUndoTest`.
