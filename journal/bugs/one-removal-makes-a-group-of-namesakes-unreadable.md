# One removal made a group of namesakes slow to read

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers. That fix had brought the bug in.

**How it showed.** A group listed `cn=admin` of 4,000 tenants before they existed. After one was removed, each read took 12 s.

**Cause.** For each value, the search for a later removal read every value with the same first RDN.

**Fix.** Such values lie side by side, so one pass over a group reads their removals once.

**Test.** `WaitingValuesTest.aRemovalDoesNotMakeAGroupOfNamesakesSlowToRead`
