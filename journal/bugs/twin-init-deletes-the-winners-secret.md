# Of two `init`s at once, the loser deleted the winner's secret

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** Two runs with one credentials directory and two data directories: one exited 0, and its secret was gone. 0.4.0 does the same.

**Cause.** Only the data directory is locked, and a run that fails deleted the credentials whoever had made them.

**Fix.** It leaves them alone if the secret names another cluster than its own.

**Test.** `EndedCommandTest.anInitThatLosesARaceLeavesTheWinnersCredentials`, which holds the loser at a pipe.
