# A stalled disk left sign-ins unanswered

**Found by.** A model, in stress testing on unchanged 0.4.0 servers.

**How it showed.** Some seconds after a server's syncs had begun to hang, its port stayed open and no request got an answer.

**Cause.** The replica's thread saves the identity and the summary itself, and also kept the 2 s limit of waiting requests.

**Fix.** Each wait of a client has a second limit of 5 s, kept by another thread, and ends in busy (51). That covers whatever blocks the replica's thread. To the
rest of the site the server looks frozen, which leases already handle. A write that was already handed to the replica is still answered only when the disk is back.

**Test.** `TimeLimitTest` for the limit. No test in the project stalls a real disk.
