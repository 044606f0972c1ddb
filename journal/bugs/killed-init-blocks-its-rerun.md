# A killed init could not be run again

**Found by** a model, reading the fix for [an ended one](ended-init-blocks-its-rerun.md), and then with real processes.

**How it showed.** After SIGKILL during an import, the same command was refused, with the advice to join a cluster that did not exist.

**Cause.** The credentials stayed, and nothing told them from those of a live cluster.

**Fix.** `init` first makes the folder that it imports into, and names it after the new cluster. The rename that ends the founding takes that name away.
A rerun deletes the credentials only if it finds a folder of their cluster, and can lock the data directory.

**Test.** `EndedCommandTest.anEndedInitCanBeRunAgain` and `aKilledInitGivesNoRightToAnotherClustersCredentials`.
