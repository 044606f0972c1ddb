# Follow could write to a namesake

**Found by** a model, reading the code.

**How it showed.** It was not seen on real servers. In a test, the delete of a followed entry took the one that got its name meanwhile.

**Cause.** The entry was found by its `entryUUID`, and then written by its name.

**Fix.** Each write says which entries it means by its target's and its parent's names, and is refused and tried again if those have changed.

**Test.** `MirroredEntryTest`.
