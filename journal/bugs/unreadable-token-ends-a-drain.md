# An unreadable token ended a drain

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A drained server's token file was away for a moment. The server opened its port and took writes, while the operator believed it safe to revert.

**Cause.** The drain belonged to one run, so any fault that began another run ended it: a full disk or a re-seed would too.

**Fix.** The next run takes the drain over, unless its token differs or the data directory was replaced. `drain --end` also reaches servers that are at their gates.

**Test.** `MaintenanceTest.aDrainOutlastsATokenThatCannotBeRead`

**Cost.** A server that is reverted to a drained snapshot with no new token stays drained until `drain --end`.
