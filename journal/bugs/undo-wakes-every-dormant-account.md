# An undo woke every dormant account

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job changed `ratchetMaxIdle` by a second. After the undo, ten dormant accounts signed in.

**Cause:** the first change of a limit writes down its start in `ratchetIdleSince`. The undo removed that, so idle time counted from the undo.

**Fix:** that value counts as having been there before, and a limit goes back together with its start.

**Test:** `BarUndoTest.theDormantStayBarredWhenTheirLimitGoesBack`.
