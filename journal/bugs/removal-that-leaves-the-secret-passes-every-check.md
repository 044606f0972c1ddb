# A removal that left the secret passed every check

**Found by** a model, following the manual on real servers.

**How it showed.** With another server down, `remove` and `status --check` exited 0, and the removed server's secret still added a user.

**Cause.** A rotation needed every server, the command ignored its failure, and the alarm began a minute later.

**Fix.** A removal rotates without the servers that are away. If it cannot, it exits 1, and the alarm and a metric show at once ([design](../secret-for-absent-servers.md)).

**Test.** `OwedRotationTest.aServerThatMissedTwoRotationsAndLostItsDiskGetsTheSecret`, `OwedRotationTest.aRemovalThatCannotRotateChangesNoSecretAndItsAlarmLasts`, `MusterTest`
