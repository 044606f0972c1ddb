# A full read-only server raises no alarm

**Found by** a model that read the manual and the code, and showed it on real servers.

At `max-connections` it closed connections, and `status --check` passed.

**Cause.** Only a full server's report asked whether the port was full.

**Fix.** A read-only server raises the same alarm, and names its largest users in warnings. Those are plain text, so the link's format stays. Its source holds the names against the caller's read rules.

**Test.** `ReadOnlyTest.theStatusFailsForOneThatIsFullAndNamesItsLargestUser`.
