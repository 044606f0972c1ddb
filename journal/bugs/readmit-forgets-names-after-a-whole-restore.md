# `readmit NAME` was refused after a whole restore

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A server that was removed before the backup could be let back only by its address.

**Cause.** A new epoch kept the removals, but forgot every server's entry, which holds its name.

**Fix.** The removed servers' last entries stay in the list of identity changes. Keeping them as members was not built: once let back, they would count as servers that may return with writes. That list holds 200, so the refusal now also gives the removed addresses.

**Test.** `BackupTest.aRemovedServerKeepsItsNameThroughAWholeRestore`

**Cost.** None. The format is the same.
