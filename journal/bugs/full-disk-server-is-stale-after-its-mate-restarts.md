# A server with a full disk was stale once its mate had restarted

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** In a site of two, the full server rightly said busy. After the other's restart it signed in a deleted user, and passed `/ready`.

**Cause.** A grant names what the present run has saved, which after a restart is nothing. The reader dropped the old grant that it could not meet.

**Fix.** [The rule](../one-rule-for-leases.md) takes a restart for a server going apart. With no majority to stand in, the reader catches up first. One that has a
sign of being behind, and no room, never gives that up.

**Test.** `LaggingReaderHistoriesTest.aServerWithAFullDiskStaysBusyWhenItsMateRestarts`.
