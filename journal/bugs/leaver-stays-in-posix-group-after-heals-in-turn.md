# A leaver stayed in a POSIX group after two heals in turn

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Site A removed a member from 40 groups during a cut, and site B added another. A healed with C first, and B followed through A. B's servers went on listing the leaver in `memberUid`, and `verify` exited 0.

**Cause.** A had stripped the group's row from its old layer, since B's later row said as much: members lie in other keys. B skipped the later layer, which it had. So the members changed while the row's USN stood still, and the kept list trusted that USN. A poll by `uSNChanged` missed the group too.

**Fix.** The kept list asks `StoreHistory`, as the other caches do, and there a mount changes every entry. A mount of another server's layers also dates every group for polls. See [what outdates a cache](../what-outdates-a-cache.md).

**Test.** `MountTest.aGroupChangesThoughItsRowWasStrippedForAnEditInASkippedLayer`.
