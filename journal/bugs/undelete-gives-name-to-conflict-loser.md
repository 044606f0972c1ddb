# An undelete gave a name to a conflict's loser

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** After a tree delete and its undelete, half of six contested names signed in as the wrong account, and the real ones stayed deleted.

**Cause.** Of two tombstones with one name, the first in an order with ties was taken. Every undelete also claimed its name anew, which beats a conflict mark.

**Fix.** The higher stamp of the name decides, as it did while they lived. A loser comes back with a mark and no new claim, and its children follow it.

**Test.** `SubtreeChoiceTest.losersComeBackAsLosersWithTheirChildren` and `aLoserDoesNotGetTheNameOfAWinnerWhoLeftEarlier`
