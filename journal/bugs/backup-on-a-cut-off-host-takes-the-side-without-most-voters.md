# A backup on a cut-off host took the side without most voters

**Found by.** A model, following the manual on real servers.

**How it showed.** With a server's own configuration, each host backed up its own side.

**Cause.** The choice was only among the first contacts, which is one server there.

**Fix.** `backup` surveys the cluster first, and keeps to its own server if that is as good. Voters now count before alarms in that choice. A silent server delays it by `--timeout`.

**Test.** `BackupTest.aCopyHasEverySitesWritesOrNamesTheSitesThatItLacks`.
