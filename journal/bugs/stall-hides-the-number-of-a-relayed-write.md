# A stall hid the number of a relayed write

**Found by** a run of the tests on a slow host, in which `RelayedWritesTest` got a `uSNChanged` of 0 in place of 37.

**Cause.** After a write with a post-read control, a read-only server asks its source whether the entry has changed since. It sent that question in the name of the write, and a write is refused once the server has stalled for 120 ms. A refused question counts as "it may have", which shows as 0.

That this was the cause on that host is inferred. A stall at that point gives the same symptom every time.

**Fix.** The question writes nothing, so it is sent however old it is.

**Test.** `RelayedPostReadTest`
