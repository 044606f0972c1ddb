# A `reopen` that ended the wait for the archive skipped no numbers

**Found by** a model, in reading the code, and shown in the simulator.

**Cause.** After a mistaken restore, the manual says to start the old disks and run `reopen`, which [skips the numbers that the restore gave out](old-disks-repeat-the-numbers-of-a-restore.md).
Old disks that had met no restored server skipped them only if they were serving, since a disk that is behind also lacks what its host has noted. With the archive out of reach they were not serving, and the same `reopen` opened them with nothing skipped.

**Fix.** It is enough that the gate has heard the other servers.

**Test.** `ArchiveHistoriesTest.aReopenThatEndsTheWaitSkipsThePoolsThatItsHostHasNoted`.
