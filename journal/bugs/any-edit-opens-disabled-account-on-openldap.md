# Any edit let a disabled account sign in on an OpenLDAP consumer

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A disabled account was refused on a consumer with the `ppolicy` overlay. After a new title it signed in there, with its old password.

**Cause.** The consumer replaces every attribute whose place in the list has changed, an unchanged `userPassword` too. The overlay takes that for a reset, and deletes the lock.

**Fix.** The feed sends a consumer no password for an account that is barred for good, so nothing rests on the lock. An export keeps the password, since `slapadd` runs no overlay. A lockout ends with no change in Ratchet, so the password must stay during one. That has [its own fix](edit-opens-locked-out-account-on-openldap.md).

**Test.** `OpenLdapFormsTest.aConsumerTakesThem`.
