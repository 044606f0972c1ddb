# The archive's log gave only the first reason why it was behind

**Found by** a model, which rotated the secret and then cut the power. No release had it.

**How it showed.** The log's last word was "Connection refused", while the servers were back and refused the archive's old secret.

**Cause.** It logged only a change between `In step` and `Behind`. And of a site's servers it gave only the first one's reason.

**Fix.** It logs each new reason, at most every 5 s, and gives every server's. So it does when it cannot take a backup.

**Test.** `ArchiveTest.theLogSaysWhenItIsBehindForAnotherReason`, and `aSiteThatGivesNoAnswerHasEachServersReason`.
