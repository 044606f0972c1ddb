# Sweeps kept tombstones from being purged

**Found by.** A model, in testing wrong clocks and rejoining on unchanged 0.4.0 servers.

**How it showed.** Two servers that swept in turn kept the tombstones of a group and of a user who had once been undeleted, with her password hash,
past `tombstone-lifetime`.

**Cause.** Those come with every sweep, since no stamp tells whether the receiver has all of them. Each merge dated them anew.

**Fix.** The receiver drops a tombstone that adds nothing to its own.

**Test.** `SweepTest.aTombstoneThatIsHeldIsNotDatedAnew`.
