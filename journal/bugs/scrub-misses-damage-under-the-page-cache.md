# The scrub missed damage under cached pages

**Found by.** A model, in testing damaged disks on unchanged 0.4.0 servers.

**How it showed.** A bit flipped on a loop device under a cached page. The scrub found nothing until a remount.

**Cause.** A table whose CRC failed in a direct read was judged by a second, ordinary read. The journal and the small files had only ordinary reads.

**Fix.** Each file's clean pages are dropped from the cache before such a read.

**Test.** `DamagedStateTest.theScrubReadsTheDiskAndNotThePageCache`, which is skipped where temporary files lie in memory.
