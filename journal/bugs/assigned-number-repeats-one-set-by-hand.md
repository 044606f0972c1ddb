# An assigned number repeated one that was set by hand

**Found by** a model, on real servers with no fault.

**How it showed.** Under a unique rule on `uidNumber`, a tool added an account with the highest number in use plus one. At the same moment another server added one without a number, and took that very one from its pool. Both succeeded in about a third of the tries.

**Cause.** Only the values in a request counted as claims, so the add without a number did not go to the owner. At the owner it would have failed too: the pool's number was checked against the journal, and not against the writes that waited for the voters.

**Fix.** A write that gives an entry a class with a unique number goes to the owner. There the chosen number is checked like any claim, and passed over if it is taken.

**Cost.** Under such a rule, these adds take a trip to the owner. Without one nothing changes.

**Tests.** `UniqueRuleTest.aWriteThatLeavesAUniqueNumberToTheServerIsForTheOwner` and `theOwnerPassesOverANumberThatItIsAboutToSave`.
