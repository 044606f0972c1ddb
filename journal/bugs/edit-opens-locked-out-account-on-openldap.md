# An edit ended a lockout on an OpenLDAP consumer

**Found by** a model, trying to break [an earlier fix](any-edit-opens-disabled-account-on-openldap.md) on real servers.

**How it showed.** After a new `description`, a locked-out account had no `pwdAccountLockedTime` on the consumer.

**Cause.** The consumer replaces an unchanged `userPassword` with many an edit. Its `ppolicy` overlay then deletes the lock that the entry had.

**Fix.** An account that has `pwdAccountLockedTime` in [its form for OpenLDAP](ended-lockout-bars-for-ever-on-openldap-consumer.md) is sent first without its lock and password, and then whole. The overlay keeps a lock that comes with the password, and nobody can sign in between the two. Sending the whole entry twice was not tried: the second message could delete a lock that the first had brought.

**Test.** `OpenLdapFormsTest.aLockoutOutlastsEditsOnAConsumer`.

**Cost.** One more message for each edit of such an account.
