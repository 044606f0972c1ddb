# A write that waited out a short freeze landed on a namesake

**Found by** a model, freezing real servers.

**How it showed.** While a modify or the add of a member waited, another server gave the name to another entry, by a delete and an add or a rename. The write went to that entry.

**Cause.** The guard judged only what a write overwrites, and the new entry had no such value.

**Fix.** It also judges the name of the target, of its new parent, of each entry that a new value names, and of those above them, if that name has changed hands since the freeze began. A first fix judged only the target and new members, and so missed an `owner`, a `manager` and a unit.

**Test.** `LateNamesTest.noneLandsOnANewerNamesake` and `norOnOneWhoseUnitHasTakenAnothersName`.

**Left.** Nothing is judged before format 3, which has no record of former names.
