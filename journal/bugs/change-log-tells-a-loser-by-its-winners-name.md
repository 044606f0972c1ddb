# The change log named a conflict's loser by the winner's name

**Found by** a model, reading the fix of [a bug of the same kind](change-log-keeps-a-name-that-it-told-early.md). No release had it.

**How it showed.** A group listed `uid=bob CNF:...`, the loser of a conflict. After a backlog of several cuts, a copy that was made from the log listed `uid=bob` too, who is the winner and no member.

**Cause.** A cut can tell of a value that names an entry which a later cut will add, and uses the name that the entry was given. When the add then came under a conflict's name, nothing corrected that value.

**Fix.** An add under another name than the copy may have heard counts as a rename, as an undelete did already.

**Test.** `ChangeLogBacklogTest.aValueThatIsToldBeforeItsEntryIsAddedFollowsItToAConflictsName`.
