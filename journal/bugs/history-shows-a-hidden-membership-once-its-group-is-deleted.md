# The help desk's history shows a hidden membership once its group is deleted

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A rule whose scope is one group hides its members. After the group's delete, a member's history says that she joined it.

**Cause.** `HiddenMemberships` judges a deleted group by the nearest entry above its name, which lies outside the scope.

**Open.** No fix was tried.

**Test.** `known-issues/signin/history-shows-a-hidden-membership-once-its-group-is-deleted.py`, expected to fail.
