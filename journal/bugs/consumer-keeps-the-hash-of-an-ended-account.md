# A consumer kept the hash of an account that had ended

**Found by** a model, testing real servers after reading the code.

**How it showed.** An account ended, expired or became dormant. A copy that was fed its hash kept it until the entry next changed.

**Cause.** A feed sent only what a write had changed.

**Fix.** It also sends [what time has closed](../feeding-accounts-that-time-closes.md) since its cookie.

**Test.** `FeedTest.anAccountThatTimeClosesComesAgainWithoutItsHash`.
