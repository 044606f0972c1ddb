# `recover` cannot bring back an orphan

**Found by** a model, testing the operator's tools on real servers.

**How it shows.** The backup has an entry under `cn=LostAndFound`, and it is deleted later. `recover` says that its parent is deleted, and exits 1. 0.4.0 does the same.

**Cause.** No write can put an entry under `cn=LostAndFound`, and the bin undeletes only below a live parent.

**Still open.** No fix was built. It needs an add or an undelete below a deleted parent, which the checks of writes rule out. Undelete the parent, or add the entry by hand from `export --backup`.

**Test.** `known-issues/recover-cannot-bring-back-an-orphan.py`.
