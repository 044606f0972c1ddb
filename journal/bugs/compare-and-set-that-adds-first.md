# A compare-and-set that added first gave a number twice

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** Three clients took numbers with "add 5001, delete 5000", and several got success for the same number. Nothing had failed.

**Cause.** `Counters` looked only for an add that followed its delete, so the modify was plain. The simulator's races name their kind outright, and so never parse a request.

**Fix.** `Counters` groups the mods by attribute type. Their order and their options make no difference.

**Test.** `OwnerRouteTest.aCompareAndSetNeedsTheOwnerThoughItAddsFirst`
