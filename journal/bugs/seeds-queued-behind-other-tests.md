# The seeds queued behind other tests

**Found by** the test suite on an overloaded machine, and traced by a model.

**How it showed.** `RandomSeedsTest.firstSeedsKeepEveryPromise` passed its limit of ten minutes.

**Cause.** Its 500 seeds share one pool of threads with all of the simulator's tests, so its limit covered their work too. The whole module took 16 minutes in that run.

**Fix.** The class runs by itself. Its seeds and its limit are unchanged.

**Test.** `RandomSeedsTest`.
