# The status misreported whether all servers had been down

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** After a night of reverts, one server at a time, the status said that all had been down for a week. After a true outage, the first restart ended the warning.

**Cause.** It compared the end of each server's disk with the servers' starts. A reverted disk ends at its snapshot, and each start forgot the one before.

**Fix.** A server that opens without hearing a running one marks both times in the journal. The status leaves the warning out if a server ran through it, as beside a site that restarted in a cut.

**Test.** `GoingBackTest.onlyAStartThatFindsNoServerRunningIsAnOutage`.
