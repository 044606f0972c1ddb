# An export of a running server's files damaged them

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** `export --data` on the directory of a server that had run for over 5 s exited 0. The server then gave no backup, and often found its store damaged. Release 0.4.0 refused the export.

**Cause.** The export opened the store for writing, and only RocksDB's lock kept it out. A fix had made the scrub drop every file of the store from the page cache, which opens and closes it. Closing any descriptor of a file gives up the process's POSIX lock on it.

**Fix.** The scrub leaves `LOCK` alone. The export takes the data directory's own lock, shared, and opens a copy whose tables are symbolic links. It now writes nothing to the original, so it also leaves no file there that belongs to root.

**Test.** `StoreDamageTest.checkingTheManifestKeepsTheStoresLock` and `RescueTest.anExportOfFilesChangesNoneAndLeavesARunningServersAlone`.
