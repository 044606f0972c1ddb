# A recover left a lost second factor off, and said nothing

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job removed a token, a smart-card flag and `logonHours`. After a recover of the whole entries, which named none of them, the password alone signed in.

**Cause:** an earlier fix made bars stay in both directions, and nothing listed what was skipped.

**Fix:** each such bar that the backup has and the entry lacks is listed, with the option that puts it back, and the command exits 1. It does not return unasked, because someone may have removed a lost token on purpose.

**Test:** `RecoveryTest.aFactorThatIsNotPutBackIsNamed`.
