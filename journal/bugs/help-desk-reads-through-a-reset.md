# The help desk could read hidden data by way of a reset

**Found by** a model, reading the manual. The test then showed it.

**How it showed.** The help desk or a subtree administrator could set the password of someone whom a read rule admits, and so sign in and read what the rule hides.

**Cause.** Only accounts that hold a role were kept from delegates.

**Fix.** A delegate sets an account's password only if each read rule that has the account as a member admits the delegate too. Keeping all such accounts for administrators would stop the help desk wherever a rule admits all staff. A rule that admits `self` still yields to a reset.

**Test.** `WriteEffectsTest.aDelegateSetsNoPasswordOfSomeoneWhoReadsMore`
