# An ended lockout barred an account for ever on an OpenLDAP consumer

**Found by** a model, testing clients and connectors on real servers. Another model found the opposite case while it fixed this.

**How it showed.** An account that signed in again in Ratchet got (49) on a consumer. And slapd let an account sign in whose `pwdAccountLockedTime` lay in 2030, which is how an import keeps a lockout that ends then.

**Cause.** Ratchet keeps `pwdAccountLockedTime` after a lockout's end, and OpenLDAP times that by its own policy. It also takes a time that lies ahead for a lock that has not begun.

**Fix.** A consumer and an export get the lockout's end as `pwdAccountTmpLockoutEnd`, or a lock for good if it has none. Leaving out ended lockouts was not tried: no change marks the end, so a consumer would keep the ones that it got while they ran.

**Test.** `OpenLdapFormsTest.aLockoutOutlastsEditsOnAConsumer`.

**Cost.** The attribute needs OpenLDAP 2.5.
