# The feed missed a right that began to count

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** A member value that had named no entry was written again. The copy lacked what the account could now read.

**Cause.** The feed took rights from all groups, also those whose value does not count.

**Fix.** It uses `RightsDigest`, which has the real grants.

**Test.** `FeedTest.aRightThatStartsToCountBringsItsEntries`.
