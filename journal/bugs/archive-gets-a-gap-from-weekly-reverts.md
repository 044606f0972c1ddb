# A short stop of the archive beside the weekly reverts leaves a gap

**Found by** a tester, on real servers.

The archive was down for a minute, while each server in turn was reverted and took 12,000 writes as layers. No moment of that minute could be restored.

**Cause.** Layers have no single changes, and nothing kept the last journal that had them.

**Fix.** A revert is not safe if it takes the last servers that have kept their identity since the archive's mark, while that is within `journal-retention`. The archive renews its mark as soon as an identity changes, so a running one holds nothing up. Replaying every change while the archive is behind was rejected on paper, since it slows each revert. A server that took layers after a restart or a heal still counts as having the changes.

**Test.** `ArchiveCommandTest.theLastServerWithWhatAStoppedArchiveLacksIsNotSafeToRevert`.
