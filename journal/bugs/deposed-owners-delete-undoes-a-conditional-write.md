# A deposed owner's delete undid a conditional write

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The next owner acknowledged the renewal of an account. At the heal, a delete that was to hold only for an expired account removed it.

**Cause.** The owner journaled its change before the voters had committed it, and the change took effect at the heal like any other.

**Fix.** The owner [journals an intent first](../deposed-owners.md), and the change only once that is committed. That also covers an owner which stamps after a pause that its uptime hides.

**Test.** `OwnerHistoriesTest.aDeposedOwnersLastWriteIsNeverMade`, and the checker `OneOwner` in every history.
