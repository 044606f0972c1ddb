# A recover erased another site's undelete

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a cut-off site undeleted an account and set its password. The other site recovered it once its bin had let it go. After the heal only the backup's password worked.

**Cause:** an add that brings its entryUUID erases the tombstones, and an erasure beats any undelete.

**Fix:** `recover` adds an entry again only after it has heard from every site.

**Test:** `RecoveryTest.nothingIsAddedAgainWhileASiteIsUnheard`.
