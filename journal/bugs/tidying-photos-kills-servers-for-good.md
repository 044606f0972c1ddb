# Tidying photos ended every server for good

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** Setting `title` on 2,100 people with 500 KB photos ended all three servers at a 1 GB heap, and again after each start.

**Cause.** Tidying read 1,024 whole entries at a time, and held two such spells with their rewritten forms. The work list is on disk.

**Fix.** A spell ends at 1 MiB. That was already so when the case was first run against this version, and it passed.

**Test.** `SmallHeapTest`, `TIDYING_PHOTOS`.
