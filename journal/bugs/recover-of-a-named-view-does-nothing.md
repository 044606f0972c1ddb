# The recover of one of Active Directory's attributes did nothing

**Found by:** a model, testing real servers after reading the code.

**How it showed:** `recover --attribute` with `userAccountControl`, `accountExpires` or `unicodePwd` exited 0 and put nothing back.

**Cause:** these names only show state that is kept in other attributes.

**Fix:** such a name stands for that state too. `lockoutTime` is refused, with the name to use.

**Test:** `RecoveryTest.aViewsNameStandsForItsState`.
