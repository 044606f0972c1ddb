# An export forgot a deleted token

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An account whose token was deleted got 49. After an export and an import, its password alone signed in.

**Cause.** Only the stored value showed the token, and an export writes the shown ones.

**Fix.** The value now shows below `cn=deleted`. `recover` had the same gap when it added an account again without its token, and now writes `cn=nothing`.

**Test.** `BarTableTest.aDeletedTokenShowsInAnExportUntilItIsTakenAway` and `anAccountThatIsAddedAgainFromABackupStillNeedsItsToken`.
