# A number that came after its entry's delete was given again

**Found by** a model, reading the code after it had made [the reading of deleted entries](../numbers-of-deleted-entries.md) quicker.

**How it showed.** One server deletes an entry while another gives it a `gidNumber` by hand. If that edit arrives among over 10,000 changes, and the layers are then merged, the number counts as free until the next fold. That breaks promise 3.

**Cause.** The edit's layer has a key for the number, until a merge with the delete's layer takes it away. After so many changes, only the entries that the new layers delete were read, and this delete lay in an older layer.
A number that only the entry's name has was passed over too. That takes a rename which races the removal of the value, and leaves a row with no such value in its shape.

**Fix.** The entries that older layers delete are candidates as well, and so are those that a new layer has stripped of their keys. Of these, only the ones with a number or a new name in the layers are looked up.
A delete that is in the base needs nothing: no merge sees it, so the key stays until the fold makes the note.

**Test.** `NumbersTest.soDoesOneThatGetsItAmongManyChangesAfterItsDelete`, for a value and for a name. A draft of it passed without the fix, since it asked for the number before the merge, and the store had cached the answer.
