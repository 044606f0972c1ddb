# A new uid took another account's sign-in name

**Found by** a model, in black-box testing of real servers.

**How it showed.** Under a unique rule on `sAMAccountName`, an add with the uid "ann" succeeded, and the account that stored that name could no longer sign in.

**Cause.** The rule looked at the attributes that a write names, and not at the views that follow from them.

**Fix.** `UniqueValues` works out the entry as the write leaves it, and claims the names that it then shows. That also covers a group's `cn`, and the delete of a stored name that had hidden a `uid`.

**Test.** `OwnerRouteTest.aSignInNameIsTakenWhicheverAttributeItComesFrom`.
