# A new server missed the writes of clones that had expired

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** Two clones were cut off until they expired, and went on saving. A server then joined their site. It could reach
them, but answered without their writes.

**Cause.** The new server dialled only the active servers of its site, and the clones had never heard of it.

**Fix.** Every server also dials the expired clones of its site, and counts one as a mate while the first dial is undecided.
That costs each server one dial a second for each discarded address of its site, with no end. If such addresses drop packets and
outnumber the site, the first reads after a start can wait for up to 700 ms. Dialling only at a start was not built: it misses a
path that heals later.

**Test.** `ExpiryHistoriesTest.aNewServerFindsTheClonesThatExpiredBeforeItJoined`.
