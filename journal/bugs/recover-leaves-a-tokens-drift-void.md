# `recover` left a token's drift void

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** `recover` put back a token's secret and its drift. Its right codes were then refused.

**Cause.** A drift that is older than the secret does not count. The live drift equalled the backup's, so only the secret was written.

**Fix.** A drift that the command is to put back is written if the entry's would not count afterwards, though the two are equal. It writes no attribute that was not asked for, so `--attribute oathSecret` alone leaves the drift to a second run.

**Test.** `TokenDriftTest`.
