# A repair gave up saved writes that were sound in its own journal

**Found by.** A model, in testing damaged disks on unchanged 0.4.0 servers.

**How it showed.** A bit flipped in the journal just before two saved writes, and the witness was reverted. The server took a copy from the other side
of a cut, and served without them.

**Cause.** For changes after the store's last flush, `Salvage` compared counts. The other side had made more changes, but not these.

**Fix.** Nothing on a disk says which of its last changes were saved, and a record of that would cost a second sync for each write. So a copy that is
not proven to hold the damaged part is taken only while every witness is in reach and is not suspect (`RepairWitnesses`). The gate then fetches from
them whatever was saved. Otherwise the files stay and the server stays closed. A copy's position for one of the disk's own runs is a new proof, so
that few repairs need the witnesses.

**Test.** `DamageHistoriesTest.unflushedWritesAreNotGivenUpForASourceWithMoreOfOthers`.
