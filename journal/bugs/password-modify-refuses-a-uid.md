# Password Modify refused u:ann

**Found by** a model, testing real servers after reading the code.

**How it showed.** `ldappasswd u:ann` got invalidDNSyntax (34), though a bind and a proxy take that name.

**Cause.** It read its user as a DN.

**Fix.** It takes every name that a bind takes. A name that is missing, shared or hidden from the caller gets the same noSuchObject (32).

**Test.** `PasswordModifyTest`.
