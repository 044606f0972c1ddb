# The export of a backup that lacks a site exits 0

**Found by** a tester, on real servers.

A backup was taken during a cut. Its export warned, but exited 0, and the file had no comment on the missing site. So a script went on to found a cluster from it.

**Cause.** Only an export from a server looked at the lacking sites. A test even expected exit 0.

**Fix.** The export of a backup writes the same comment, and exits 1 after writing the file. An archive's export still only warns, since its warning about a removed site never ends.

**Test.** `BackupTest.aCopyHasEverySitesWritesOrNamesTheSitesThatItLacks`.
