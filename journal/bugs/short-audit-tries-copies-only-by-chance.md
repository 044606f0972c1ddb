# The short audit tried exports and backups only by chance

**Found by** a model, reading the tests for what depends on chance, and the counts in earlier runs' reports.

**How it showed.** No run had failed yet. Six short runs had judged from one to four copies each, and a run that judges none fails with "Copies: not tried". With the background copier held back, a run failed so.

**Cause.** An audit fails if it leaves a promise untried. The short run left out the export and the backup that the long one takes after its faults. So it relied on a copier that picks a server at random times, during faults too, when a copy may rightly fail.

**Fix.** The short run takes those two copies as well. No check changed.

**Test.** `audit/run --short`. With the copier held back it now judges two copies, and passes.
