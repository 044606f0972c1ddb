# Large requests were never read

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** After a burst of 6 MB requests, some clients hung for good on an idle server.

**Cause.** A connection looks at the shared budget twice in a turn: to drop a request that has no room, and to stop reading. If memory ran
short between the two, it stopped reading and nothing woke it.

**Fix.** A connection that stops reading only for lack of memory wakes again after 20 ms, and then either reads on or drops the request with
(51).

**Test.** `ShortMemoryTest`, in which another thread takes and returns memory as fast as it can.
