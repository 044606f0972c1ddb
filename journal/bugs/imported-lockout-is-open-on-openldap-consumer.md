# An imported lockout was open on an OpenLDAP consumer

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Two accounts that an import had kept locked signed in on a consumer, and after `export --no-config`.

**Cause.** An import keeps a lockout's end, or the year 9999, as `pwdAccountLockedTime`. OpenLDAP takes the first for a lock that has not begun, and the second for one that has ended.

**Fix.** That of [the opposite fault](ended-lockout-bars-for-ever-on-openldap-consumer.md).

**Test.** `OpenLdapFormsTest.aLockoutOutlastsEditsOnAConsumer`.
