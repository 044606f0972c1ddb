# A disk from before a reopen removed a serving server

**Found by** a model on real servers, and by random seeds.

**How it showed.** Three servers went back to Monday and were reopened. One then got its disk from Friday, which knew that another had been removed on Tuesday. That one closed.
In the seeds both histories had been trimmed, so the disk stayed closed and the others kept trying to copy it.

**Cause.** Nothing marked the history that `reopen` gave up.

**Fix.** [A mark, and a comparison before the first link](../reopened-histories.md).

**Tests.** `ReopenHistoriesTest`, and every seed that ends with such a disk. `BrokenCopyRulesTest` shows that they fail without the rule.
