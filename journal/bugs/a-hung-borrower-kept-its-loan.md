# A server whose disk hung kept its loan or slot

**Found by** a model, on real 0.7.0 servers whose syncs of fetched files were made to hang.

**How it showed.** Beside such clones or new servers, sound servers signed in a deleted user 100 s after a heal, and a reverted server stayed closed. The status named nobody.

**Cause.** A loan of layers and a slot for a copy ended only when the holder gave them back, which it did after its last sync, or fell silent.

**Fix.** A server whose fetch waits for its own disk [says that it lags](../holders-that-lag.md), and nobody waits for it.

**Test.** `SickHoldersTest`, and the audit's `hung-fetches`.
