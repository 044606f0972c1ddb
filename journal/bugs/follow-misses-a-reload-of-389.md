# `follow` misses a reload of 389-ds

**Found** by a model that tested the cutover against a real 389-ds. Its database was loaded anew while it ran. `follow` went on saying "In step", and a leaver still signed in.

**Cause.** A persistent search tells only of single updates, and stays open through a load. Its silence was taken for proof, as [behind a backlog](follow-says-in-step-behind-a-backlog.md).
A change that slips between the persistent search and the listing was hidden in the same way.

**Fix.** 389-ds gives no evidence, so [only a new listing counts](../proof-of-being-in-step.md).

**Test.** `SyncSearchTest` shows that an answered probe proves nothing, and `RelistingsTest` what a listing finds. The reload itself was run against 389-ds, and is not in CI.
