# The test of a cut-off site met a stall

**How it showed.** `SiteTest.aCutOffSiteSavesWritesAndSaysSo` failed once, with a load of about 160 on 32 cores. Its first write in the cut-off site got unavailable (52): "the server was frozen while this write waited".

**Cause.** During a partition, a short stall refuses the writes that wait. That is a [known issue](../../docs/known-issues.md#during-a-partition-and-after-it), and it stays open.

**Tried and undone.** We let the test send the write again on that one answer. That hid a fault of the product, so the test is as it was, and can fail again on a starved host.
