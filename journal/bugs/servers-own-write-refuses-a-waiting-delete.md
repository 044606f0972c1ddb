# A server's own write refuses a waiting delete

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A group's delete waits in a pipeline while one of its memberships ends. It gets unavailable (52), though no client wrote.

**Cause.** [A waiting delete](waiting-delete-erases-a-newer-saved-edit.md) counts every stamp in the entry's record, and a stamp does not say who wrote.

**Open.** We kept that fix, since the older bug lost a saved edit, and here a second try works.

**Test.** `known-issues/writes/servers-own-write-refuses-a-waiting-delete.py`, expected to fail.
