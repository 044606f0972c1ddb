# A killed recover left the unpacked backup behind

**Found by** a model, reading the fix for [an ended command](ended-init-blocks-its-rerun.md).

**How it showed.** After SIGKILL, the folder of `recover` or `export` stayed in `$TMPDIR` for good. It is as large as the directory, and holds password hashes.

**Cause.** Only the command that made the folder ever deleted it.

**Fix.** The command holds a lock in its folder. The next one deletes each such folder of its own user that it can lock.

**Test.** `EndedCommandTest.anExportClearsAwayAKilledOneButNotARunningOne`.
