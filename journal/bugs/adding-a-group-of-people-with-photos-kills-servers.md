# Adding a group of people with photos killed every server

**Found by.** A model, testing clients on real servers with a heap of 512 MB.

**How it showed.** 2,500 people had a photo of 250 KB each, and had been looked up on all three servers. One request added a group of them all, and all three servers ran out of memory.

**Cause.** `CachedStore.writeThrough` copied the cached record of every entry in a batch to the heap, and held them all until the commit. A link is a tiny append to its member, so the bounds on a batch's bytes did not see this.

**Fix.** A batch holds about 8 MiB of cached records. The other entries that it changes leave the cache, and their next read goes to the database.

**Test.** `SmallHeapTest`, with `CACHED_MEMBERS_WITH_PHOTOS`.
