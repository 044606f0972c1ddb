# An export did not load with slapadd

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** It stopped at a group whose last member had been deleted, at `nsAccountLock`, and at `cn=LostAndFound`.

**Cause.** `--no-config` wrote entries as Ratchet shows them.

**Fix.** It uses the feed's `OpenLdapForms`, and gives an empty group the empty name as its member. A disabled account gets OpenLDAP's permanent lock, which Ratchet honours too.

**Test.** `OpenLdapFormsTest.slapaddTakesThem`.
