# A server that was behind passed `/ready` until a client failed

**Found by** a model, testing faults on real servers.

**How it showed.** The disk of a server with no clients filled. `/ready` said 200, and the next sign-in got busy (51).

**Cause.** A server learns what it lacks from the floors of leases, and asked for leases only while clients read.

**Fix.** It also asks when a gatherer names it late, when its links or its site's members change, and for as long as it is behind. A healthy idle site stays silent.

**Test.** `LeaseHistoriesTest.aServerWithNoClientsFindsThatItIsBehind` and `aServerWithNoClientsFindsThatItsStoreIsBehind`.
