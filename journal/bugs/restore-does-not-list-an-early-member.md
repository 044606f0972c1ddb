# A restore does not list the removal of a member that was named early

**Found by** a tester, on real servers.

A group named a person before she existed. Her undone removal was left out of the list, or shown in its stored form. So were `pwdStartTime`, timed locks, hours and second factors.

**Cause.** The list knew only members by reference, and its set of barring attributes was short.

**Fix.** It looks each value up among the restored group's texts, and has the other attributes. It keeps only the last edit of each value in memory.

**Test.** `ArchiveCommandTest.anArchiveThatActsAsAPersonIsAWitnessAndIsMissedAfterARestore`.
