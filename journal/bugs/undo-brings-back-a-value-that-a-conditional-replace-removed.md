# An undo brings back a value that a conditional replace removed

**Found by** a model, trying to break the rebuilt undo.

**How it shows.** During a cut, someone adds a value and then replaces the attribute under an assertion, while the other site edits it too. An undo that later bears on the attribute exits 0, and leaves or puts back the removed value. The directory's model found it first.

**Cause.** Such a replace takes its place directly after the last replace that it read, and removes the newer values one by one. The history has only that low place. So the undo put the replace before the edits that it had seen.

**Fix.** `MergeOrder` puts it after each edit that it may have seen, and before the others. It has not seen an edit if it found a value otherwise than that left it. If two servers made the same edit, the history cannot say which one it saw, so a value that then turns out otherwise is listed. Recording the highest place instead would have been wrong the other way: the replace would seem to end the other site's values. Falling back to the order of time would have listed every cut with a conditional write.

**Test.** `ConditionalUndoTest`, and the model's history of this name.
