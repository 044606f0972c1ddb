# The change log kept a name that it had told early

**Found by** [the final check](../final-check-of-0.8.0.md), on real servers. No release had it.

**How it showed.** After a partition with a backlog of 110,000 changes, a copy that was made from the log had three values of `member` and `manager` that no server had. Each named an entry by a DN that it never had. No fault is needed, only a backlog of several cuts.

**Cause.** A cut takes its corrections from the directory, which may be far ahead. So it can tell of a value that names an entry which a later cut will add, under the names that the copy then has for its parents. When a parent was renamed in between, the log corrected the values only for entries that the copy had already.

**Fix.** It corrects them for every entry below the renamed one.

**Test.** `ChangeLogBacklogTest`.
