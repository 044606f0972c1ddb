# `recover` leaves deleted an entry whose later name is taken

**Found by** a model, testing the operator's tools on real servers.

**How it shows.** An entry is renamed after the backup and deleted, and another takes that later name. `recover` reports the name as taken and exits 1, though the backup's name is free. 0.4.0 does the same.

**Cause.** An undelete gives an entry only the name that it was deleted under.

**Still open.** No fix was built. Adding the entry again would be easy, but it would lose its memberships for good and get its old password. The undelete needs to take a new name. Rename the newcomer for a moment instead.

**Test.** `known-issues/recover-leaves-deleted-an-entry-whose-later-name-is-taken.py`.
