# A count showed hidden entries

**Found by** a model, reading the manual (K50). A script then showed it on real servers.

**How it showed.** A unit listed one person, and its `numSubordinates` was 2. `hasSubordinates` gave the same away, and both did so in filters, compares, sorts and a write's controls.

**Cause.** The store counts children without regard to the caller.

**Fix.** Where there are read rules, `SeenChildren` counts those that the caller can see.

**Test.** `HiddenCountTest`

**Cost.** Under read rules, each counted child is read once more, and so is each hidden one on the way. This was not timed.
