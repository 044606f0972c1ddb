# A new first name of an attribute lost concurrent edits

**Found by.** A model, in black-box testing of real servers.

**How it showed.** An attribute had got a new first name. In a later cut, one site deleted a value and added one, and the other added a third. The deleted value came back, and an added one was lost.

**Cause.** The first edit of values that were stored under a former name was written as a replace of them all, on each side.

**Fix.** Values stay under the name that they were written with. An add goes to the present name, and a removal or a replace to every name that has values (`OtherNames`). Writing on under the former name was the other way, but `undo` and the values that name entries look up versions by the present one. A server of 0.6.0 merges these edits alike, but still writes its own as a replace.

**Test.** `OtherNamesTest`, and `FormerNameUndoTest` for the undo of such edits.
