# A short freeze refused every waiting swap

**Found by** a model, reading a change and freezing a real server. No release had the bug for swaps.

**How it showed.** A cluster's only client pipelined 200 deletes and adds through a server that was not the owner. After a freeze of 0.3 s, all that were waiting got unavailable (52).

**Cause.** Swaps had begun to go to the owner. A write that had waited through a stall of 120 ms was never sent there, since only a server that stamps a write looked for its rivals.

**Fix.** The stalled server [judges such a write before it leaves](../late-writes-for-the-owner.md). That also serves conditional writes and unique values.

**Test.** `DeparturesTest` and `StalledSwapTest`.
