# Tidying photos ended every server for good

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** Setting `title` on 2,100 people with 500 KB photos ended all three servers at a 1 GB heap, and again after each start.

**Cause.** Tidying read 1,024 whole entries at a time, and held two such spells with their rewritten forms. The work list is on disk.

**Fix.** A spell ends at 1 MiB. That was already so when the case was first run against this version, and it passed.

**The case later lost its connection once,** on a busy machine. A model ran it with fewer and fewer cores, and kept the logs. Its last step searches `(title=nurse)`, which has no index, and so reads all 1 GB of photos. Its client gives up after 60 s, and reports that as no connection.

| Cores for the three servers | Runs | That search, on the first server | Result |
|---|---|---|---|
| 6, shared with other work | 5 | 11 to 15 s | Passed |
| 2 | 1 | 32 s | Passed |
| 1 | 1 | No answer was logged | The client got no answer, and no server had logged a fault |

So the likely cause is a slow search, and not a closed connection. The first failure left no log to prove that. Stack samples show the time in the scan's seeks, and in copying and folding whole records. A batch also drops the slices that follow a full one, and reads them again. Neither has been changed.

**Test.** `SmallHeapTest`, `TIDYING_PHOTOS`.
