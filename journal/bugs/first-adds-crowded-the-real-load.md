# A cluster's first adds crowded the real load

**Found by** CI. The fault was the test's, and the servers and the generator were right.

**How it showed.** `GeneratedBacklogTest` wants nine in ten changes of a real load to be spelled as generated ones. One run had 1,068 of 1,206.

**Cause.** A server that knows of no earlier add marks its own as the first, and so does every add that it takes before that one is published. The load began on a cluster with no add, so the number of marked ones measured how long cold servers took for their first write. It was 22 in a run that we looked into. CI's output was cut off before the list's start, so its 138 are our inference: they would be 1.4 s of the load's adds.

**Fix.** The test adds and deletes an entry twice before the load, and demands exactly one marked add. The nine in ten are unchanged. The second delete also ends another dependence on chance, since a short load may delete nothing.

**Test.** `GeneratedBacklogTest.itsChangesAreSpelledAsThoseOfARealLoad`
