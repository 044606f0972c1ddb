# An end in the year 9999 barred an account on OpenLDAP

**Found by** a model, testing the feed against a real slapd.

**How it showed.** On a consumer, an account with `pwdEndTime` in 9999 was barred, and one with that `pwdStartTime` signed in. 0.4.0 does the same.

**Cause.** OpenLDAP misreads such times. Only those of lockouts were translated.

**Fix.** Both times are sent as the nearest between 1970 and 2100, in the feed and in `export --no-config`.

**Test.** `OpenLdapFormsTest`, with the accounts `for ever` and `not yet`.
