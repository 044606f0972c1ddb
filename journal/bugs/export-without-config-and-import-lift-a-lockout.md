# `export --no-config` and an import lifted every running lockout

**Found by** a model, trying to break the fixes to lockouts on real servers. No release has the bug.

**How it showed.** Two accounts were locked out for an hour. After that export and an import, both signed in.

**Cause.** The export writes a lockout only as OpenLDAP's `pwdAccountTmpLockoutEnd`. The import knew the file for Ratchet's own, translated nothing, and dropped that attribute.

**Fix.** It translates that one attribute in an export without the configuration.

**Test.** `OldRestrictionsTest.anExportForOpenLdapKeepsItsLockouts`.
