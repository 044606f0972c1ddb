# The change log began again for ever after a `reopen`

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** A keeper had run on beyond a cut while the others were reopened. After the heal, each poll of another server began the log again.

**Cause.** A keeper worked out the history's name once in each run, and this one learned of the reopening within its run.

**Fix.** It asks before each cut, after it has read the last one.

**Test.** `ChangeLogSearchTest.aRestoreOrANewDefinitionStopsEveryConsumer` now changes the name under a running publisher.
