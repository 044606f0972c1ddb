# An ended remove left the old secret for good

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** After SIGHUP the removed server's secret worked, the command could not be run again, and the status was healthy.

**Cause.** The removal was recorded before anything said that a rotation was owed.

**Fix.** A secret is staged first, which raises the alarm after a minute. A rerun accepts the removed name and finishes the rotation. So a removal uses up two of the secrets' numbers. Later the debt [became part of the removal](../secret-for-absent-servers.md).

**Test.** `OwedRotationTest.aRemovalThatIsEndedHalfWayRaisesAnAlarmAndCanBeRunAgain`
