# Adding a large group ended the server

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** One add of 15 MB with 300,000 members ran a 512 MB heap out of memory.

**Cause.** The check kept every member's whole entry until the write ended, and the clients' budget knew only the request's size. A replace
that cleared a large group was a tiny request, and was charged nothing.

**Fix.** `StoredMembers` takes the two facts that it needs from each entry and drops it. `MemberCharge` charges 700 bytes for each value as
the values add up, so the write gets (51) or (11) before the heap is full. The 700 bytes are an estimate from the objects' layout.

**Test.** `LargeWritesTest.theMembersThatAWriteWorksOnAreChargedToItsClient`.
