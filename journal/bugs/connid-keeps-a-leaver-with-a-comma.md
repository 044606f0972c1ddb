# ConnId kept a leaver whose name has a comma

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The connector knew the account as `cn=Lee\, Ann`, and reported the delete of `cn=Lee\2C Ann`.

**Cause.** JNDI spells the names of search results anew, and the connector takes a `targetDN` letter for letter.

**Fix.** A name that a record ends is [spelt as JNDI does](../views-in-the-change-log.md#the-spelling-of-a-dn).

**Test.** `ChangeLogValuesTest.aNameThatEndsIsSpeltAsJndiDoesAndOneThatGoesOnAsASearchDoes`.
