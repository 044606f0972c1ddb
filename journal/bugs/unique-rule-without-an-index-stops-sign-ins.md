# A unique rule with no index stopped sign-ins

**Found by** a model, in black-box testing of real servers.

**How it showed.** While one write of 60 values was checked, the owner signed nobody in for seconds.

**Cause.** If the entry changed meanwhile, the check was repeated on the replica's thread, with a scan for each value.

**Fix.** The second check reuses the first one's lookups, since the tail reports any later rival. If it needs another, the write starts again on another thread.

**Test.** `UniqueLookupTest`.
