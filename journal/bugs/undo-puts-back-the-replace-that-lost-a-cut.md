# An undo put back the replace that had lost a cut

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** Across a cut, one site replaced two addresses by the first, and the other later by both and a third. After the heal a job replaced all three. Its undo left only the first. No release has the bug.

**Cause.** Of two earlier changes that had not seen each other, `FoundValues` left out the later and replayed the earlier, if that had written any of the values that the author found. It could be the loser.

**Fix.** If one of the two is a replace, no change up to there is replayed, so the values that the author found return. A replace that wrote exactly those values always counts. Two edits merge value by value, so the earlier changes still count there.

**Cost.** A change before such a pair that the author's server had not seen is left out too, as in 0.6.0.

**Test.** `EarlierRivalsUndoTest`. Of its 36 pairs of writes, 12 fail without the fix.
