# An ended init could not be run again

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** After SIGTERM the credentials stayed, and the rerun was refused. `recover` and `export` left the unpacked backup behind in the same way.

**Cause.** A signal skips `finally`.

**Fix.** `Cleanup` also runs as the process ends. After SIGKILL the next [`init`](killed-init-blocks-its-rerun.md) or [`recover`](killed-recover-leaves-the-unpacked-backup.md) clears up.

**Test.** `EndedCommandTest`
