# A deposed owner's write overwrote its successor's

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A client freed a lock just as the owner was cut off. Another took the lock under the next owner, and at the heal it was free on every server.

**Cause.** The owner journaled its change before the voters had committed it, and the change took effect at the heal like any other.

**Fix.** The owner [journals an intent first](../deposed-owners.md), and the change only once that is committed.

**Test.** `OwnerHistoriesTest.aDeposedOwnersLastWriteIsNeverMade`, and the checker `OneOwner` in every history.
