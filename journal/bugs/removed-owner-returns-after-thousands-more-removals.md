# A removed owner came back after thousands more removals

**Found by** a model, reading the fix for [waiting values](../waiting-values.md).

**How it showed.** During a cut, one server removed an owner whom only the other had, and then some 2,000 more values of that entry. The other's earlier add won.

**Cause.** Past 256 KiB the removal was condensed to a hash of its own form, and the add had another.

**Fix.** The attribute notes when that has happened. For each value that is older, the reader works out the forms in which it could have waited, and looks for their hashes.

**Weighed, and not built.** Keeping such removals whole without limit makes each read of the entry slower for as long as a server is away. Refusing new values instead would also hit a healthy cluster, just after one large removal.

**Test.** `WaitingValuesTest.aRemovalHoldsThoughThousandsMoreCouldNotWaitForTheOtherServer`.

**Cost.** Those older values are slower to read until they are replaced. Other entries are not affected.
