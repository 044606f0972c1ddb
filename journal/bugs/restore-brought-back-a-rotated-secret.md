# A whole restore brought back a rotated secret

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** A leaked secret was rotated, and a backup taken. That was restored on machines whose credentials had gone back. The leaked secret exported every hash, and `status --check` passed.

**Cause.** Only a peer's certificate could prove that a secret had ended, and all peers held the old one.

**Fix.** The [journal holds that proof too](../going-back.md#secrets). `restore --whole` refuses, and a server that finds such a proof stays closed.

**Test.** `BackupTest.noRestoreBringsBackASecretThatWasRotatedBeforeItsBackup`, and `EndedSecretsTest`.
