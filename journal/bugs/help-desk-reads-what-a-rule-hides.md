# The help desk read what a rule hides

**Found by** a model, reading the manual (K42). A script then showed it on real servers.

**How it showed.** A rule showed home phones only to the personnel office. The help desk reset a clerk's password, signed in with it, and read them. A subtree administrator could too.

**Cause.** Only accounts with a role were kept from delegates. Keeping every admitted account from them [would stop the help desk](../read-rules.md) where a rule admits all staff.

**Fix.** A delegate can set a password only if each rule that has the account as a member admits the delegate too. A help desk that is part of all staff goes on as before.
That [refused too much](help-desk-cannot-reset-someone-who-reads-no-more.md) at first.

**Test.** `WriteEffectsTest.aDelegateTakesOverNoAccountThatReadsMore`

**Cost.** The other resets need an administrator. The `self` audience is left out: it admits every account, so nobody could reset any password.
