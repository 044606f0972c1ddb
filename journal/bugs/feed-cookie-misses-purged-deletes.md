# A fresh cookie missed a purged delete

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** A client kept visiting a server that was cut off for longer than tombstones live. After the re-seed, a leaver stayed in its copy.

**Cause.** A cookie was judged only by its age.

**Fix.** The store notes the last position in the journal whose tombstone it has purged. A copy that is not past it gets the whole result.

**Test.** `ChangedEntriesTest.aPurgedDeleteNeedsTheWholeResult`.
