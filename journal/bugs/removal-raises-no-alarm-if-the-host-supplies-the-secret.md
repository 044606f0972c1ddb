# A removal raised no alarm if the host supplied the secret

**Found by** a model, following the manual on real servers.

**How it showed.** With read-only credentials, `remove` exited 0, no alarm came, and its advice was a command that cannot work there.

**Cause.** The debt was recorded in the very file that could not be written.

**Fix.** It is replicated with the removal ([design](../secret-for-absent-servers.md)). The alarm names `secret step` on such a host.

**Test.** `SecretHoldersTest.onlyANewSecretEndsTheDebtOfARemoval`, and `OwedRotationTest.aRemovalThatCannotRotateChangesNoSecretAndItsAlarmLasts`, in which no file is written either
