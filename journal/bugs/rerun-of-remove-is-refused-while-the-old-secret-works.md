# A rerun of remove was refused while the old secret still worked

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** `remove` was killed just as the server on its own host had taken the rotation's last step. The rerun said that there was no such server, and two others still took the old secret.

**Cause.** The command judged from its own file whether a rotation was unfinished, and that file takes each step first.

**Fix.** The judgement is gone. Naming a removed server always rotates the secret, at the cost of a needless rotation if the first command had finished.

**Test.** `OwedRotationTest.aRemovalThatIsEndedHalfWayRaisesAnAlarmAndCanBeRunAgain`
