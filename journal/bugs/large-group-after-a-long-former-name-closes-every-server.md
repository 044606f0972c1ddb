# A large group after a long former name closed every server

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A group with a name of 66 characters was deleted, and later one with 40,000 members was added. Every server failed to apply that change and closed, again at every start.

**Cause.** A change of over 32,768 parts is applied as a mount, and a mount asks whether any name was ever given up. `CachedStore.collect` read the first such key into a buffer of 139 bytes. Keys of attribute values are cut to that length, but a former name is kept whole, and twice.

**Fix.** `collect` has no buffer. The failure came before any write, so a data directory that it closed needs no repair. [The other fixed buffers](../what-outdates-a-cache.md#fixed-buffers) were read against their longest input.

**Test.** `MountTest.aLargeChangeIsAppliedAfterALongNameWasGivenUp`. Three real servers that 0.6.0 had closed in this way opened under the fix, each with all 40,000 members.
