# Reverts ended the alarm of an owed rotation

**Found by** a model, following the manual on real servers.

**How it showed.** A server was removed while another was down. After the two that had answered were reverted in turn, the alarm was gone and the old secret worked.

**Cause.** The debt lay only in those two servers' files.

**Fix.** It is replicated ([design](../secret-for-absent-servers.md)). Those very steps now rotate at once, so the test takes more servers down to keep the debt.

**Test.** `OwedRotationTest.aRemovalThatCannotRotateChangesNoSecretAndItsAlarmLasts`
