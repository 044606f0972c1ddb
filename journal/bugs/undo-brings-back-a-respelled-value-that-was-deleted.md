# An undo brings back a respelled value that was deleted

**Found by** a model, while it wrote unit tests for another fix.

**How it shows.** Across a cut, one site writes a value in other capitals, and the other later deletes it. After the heal it is gone. A job replaces the attribute, and its undo brings the value back.

**Cause.** The entry still stores the new spelling, and hides it when read. `OldValues` records the stored values as those that the job found.

**Open.** It would have to record only the values that show, in their stored form. That changes what every replace records, and was not built.

**Test.** The script `undo-brings-back-a-respelled-value-that-was-deleted` is expected to fail.
