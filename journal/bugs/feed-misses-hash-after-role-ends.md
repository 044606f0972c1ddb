# The feed missed a hash that a role had hidden

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** A password reader's copy lacked the hash of someone who had left the help desk, and kept that of someone who had joined.

**Cause.** A membership edit dates only the group.

**Fix.** For a password reader, a change to an access rule or to a group that holds a role brings the whole result.

**Test.** `FeedTest.aHashComesAndGoesWithItsOwnersRole`.
