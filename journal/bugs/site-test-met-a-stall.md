# The test of a cut-off site met a stall

**How it showed.** `SiteTest.aCutOffSiteSavesWritesAndSaysSo` failed once, with a load of about 160 on 32 cores. Its first write in the cut-off site got unavailable (52): "the server was frozen while this write waited".

**Cause.** During a partition, a short stall refuses the writes that wait. That is a [known issue](../../docs/known-issues.md#during-a-partition-and-after-it), and it stays open. The other tests on real processes send such a write again through `Cluster`. This one uses its own connection, because it needs the answer's text, and did not.

**Change.** The test sends the write again on that one answer, and on no other. The product is unchanged.
