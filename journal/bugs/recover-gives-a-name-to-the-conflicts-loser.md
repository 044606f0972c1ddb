# Recover gives a name to a conflict's loser

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A unit with eight name conflicts was deleted and recovered. Four names then signed in as the account that had lost them.

**Cause.** Each tombstone is undeleted under its unmarked name, in any order.

**Not fixed.** The recycle bin should know a loser by itself, as `SubtreeChoice` does for `undelete`.

**Test.** The script of that name in `known-issues/`.
