# A dry run of `recover` passes numbers that are taken

**Found by** a model, testing the operator's tools on real servers.

**How it shows.** Other entries hold the backup's `uidNumber`s. `--dry-run` exits 0 and lists changes, which the real run refuses. 0.4.0 does the same.

**Cause.** Numbers are checked by the write, and a dry run makes none.

**Still open.** No fix was built. A plain look at each number would be wrong the other way, since the same command may free it in a later request.

**Test.** `known-issues/recover-dry-run-passes-taken-numbers.py`.
