# A heal with many indexed values killed a site

**Found by.** A model, testing real servers after reading the code.

**How it showed.** One site loaded 105,000 devices with 340 indexed values each during a cut. At the heal, both servers of the other site ran out of their 512 MB of heap.

**Cause.** A serving server lists the hash of every cached key that a mount will outdate, so that it can keep the rest of its cache. Only the number of rows was bounded, and not their keys.

**Fix.** The list ends at one key for each 256 bytes of heap, or at 16 million. A mount with more empties the cache, as one with many rows does.

**Test.** `SmallHeapTest`, the story `MOUNT_OF_MANY_KEYS`.
