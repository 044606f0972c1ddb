# An undo brings back a respelled value that was deleted

**Found by** a model, while it wrote unit tests for another fix.

**How it shows.** Across a cut, one site writes a value in other capitals, and the other later deletes it. After the heal it is gone. A job replaces the attribute, and its undo brings the value back.

**Cause.** The entry still stores the new spelling, and hides it when read. `OldValues` records the stored values as those that the job found.

**Fix.** All spellings are one value, and the delete is its last change that is not void. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `EarlierRivalsUndoTest.aValueThatOneRespelledAndTheOtherDeletedStaysOut`.
