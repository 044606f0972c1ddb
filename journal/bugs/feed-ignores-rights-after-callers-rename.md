# The feed ignored a renamed caller's rights

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** After a sync account was renamed, its copy kept entries that it had lost the right to.

**Cause.** The feed worked out rights by itself, and looked the caller up by its name at sign-in.

**Fix.** `RightsDigest` hashes the rights that the read itself uses. A round during which they change gives a cookie that brings the whole result.

**Test.** `FeedTest.rightsAreFollowedAfterTheCallersRename`.
