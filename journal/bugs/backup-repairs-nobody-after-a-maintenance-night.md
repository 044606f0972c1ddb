# A backup repaired nobody after a maintenance night

**Found by.** A model, following the manual on real servers.

**How it showed.** With every store damaged, the servers refused a copy of the restored backup for good.

**Cause.** They had caught up by layers, so their journals held a mount and not its changes.

**Fix.** The copy [mounts the damaged store's layers](../salvaged-layers.md), and then gets the rest of the journal.

**Test.** `LayerHistoriesTest.anOldCopyRepairsADamagedServerThatHasMounted`.
