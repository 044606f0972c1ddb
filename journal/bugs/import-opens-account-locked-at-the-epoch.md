# An import opened an account that was locked at the epoch

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** OpenLDAP refused an account with `pwdAccountLockedTime: 19700101000000Z`. After the import it signed in.

**Cause.** That time counted as absent, and OpenLDAP takes it for a lock with no end.

**Fix.** The import and `follow` lock the account until its password is reset.

**Test.** `OldRestrictionsTest.eachBarIsCarriedOverWhereverItsPolicyStands`.
