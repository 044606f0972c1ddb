# An index lacked the values of an alias that came during its build

**Found by** a tester, on real servers with no fault.

**How it showed.** An attribute got a second name while its index was being built. The index then never found values that had been imported under that name, and `verify` said "Identical".

**Cause.** What decides an index's keys was written down twice. A layer's section had the attribute's names, and the `Index` had only its rule. So the index stayed equal to itself through the change, and the scan that had begun with the old names marked it ready.

`verify` found the missing keys on each server, but only mixed them into the hashes that it compares. Equal faults cancelled out.

**Fix.** An `Index` names all that decides its keys, so other names make another index, with a new number. An index from before format 7 has no names, so that of an attribute with aliases is built once more after the upgrade. Searches on it scan meanwhile.

An entry with a fault gets a hash that says so and differs on every server. `verify` and the background comparison so report it, in a cluster of any release.

**Not chosen.** The builder could compare the names before and after its scan. That misses a name that is dropped and added again meanwhile, and mends no index that is wrong already.

**Tests.** `IndexBuilderTest`, `DerivedStateTest.aFaultThatBothServersHave`
