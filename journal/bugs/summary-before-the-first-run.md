# A server with a long journal that no run had written threw at its start

**Found by** a model, on a lone server with copied files and a generated backlog.

**How it showed.** `Lineage.write` threw a `NullPointerException` in the first turn.

**Cause.** Copied files get their run's name only from a first peer. With over 200,000 changes in the journal a summary was due before that, and a summary names the journal's run.

**Fix.** The summary waits until the journal has a run.

**Test.** `StartHistoriesTest.copiedFilesThatAreDueASummaryWaitAloneForTheirFirstRun`.
