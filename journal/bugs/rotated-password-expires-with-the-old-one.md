# A new password expired with the old one

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A password was changed as the manual advises, by adding the new one and then deleting the old. The new one expired on the old one's date.

**Cause.** Only a removal and a new value in one modify set `pwdChangedTime`.

**Fix.** At format 3 [each password has its own age](../checking-effects.md).

**Test.** `PasswordStateTest.aRotatedPasswordIsAsOldAsItIs`
