# A reset connection let a server show an old value

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** With one connection between running servers reset twice a second, the read just after a reset showed the value from before an acknowledged write.

**Cause.** Both ends took a closed link for a death. The writer stopped waiting while its lease still ran, and the reader excused the writer.

**Fix.** Both dial again at once, and only a failed dial counts as a death. Until then the writer waits out the lease, and the reader needs stand-ins. A killed
server still delays a write by no more than one refused dial.

**Test.** `LaggingReaderHistoriesTest.aBrokenConnectionExcusesNobody` and `LeaseHistoriesTest.aLateHelloOfADeadRunDoesNotEndTheWait`. The checker no longer excuses a reset.
