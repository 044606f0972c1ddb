# An export and import revived a deleted password

**Found by** a model, in black-box testing of real servers.

**How it showed.** During a cutover, a password was deleted in Ratchet. After an export and import, the old directory was asked again, and that password signed in.

**Cause.** Only its version tells a deleted password from one that has yet to be learnt, and no export has versions.

**Fix.** While `ratchetOldDirectory` is set, an export gives such an account `{CRYPT}*`, which matches nothing. After the import it so has a `userPassword` that it lacked before.

**Test.** `ExportedStateTest.aPasswordThatWasDeletedDuringACutoverStaysVoid`.
