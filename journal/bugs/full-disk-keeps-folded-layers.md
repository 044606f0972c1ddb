# A server that started on a full disk kept its folded layers

**Found by.** A model, testing real servers after reading the code.

**How it showed.** It had 30 MB free, and 140 MB of layers that it kept only for other servers. It stayed closed until an operator freed space.

**Cause.** Only the thread that folds dropped old layers, and that starts once the server serves.

**Fix.** Dropping them is a task of its own, which starts as the store opens.

**Test.** `MountTest.oldLayersGoBeforeTheStoreServes`.
