# Follow missed the values below an empty entry

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** A group listed a leaver below an empty `cn=temps`. After a rename of that, or a delete with `refint`, the group differed and `follow` said `In step`.

**Cause.** Only the rename of an `ou` was taken to affect values below it.

**Fix.** The command keeps the names above all the DN values that it passes on. The rename of such a name starts a whole comparison, and so does its delete, after a wait for `refint`. A search at each delete was not tried: no index lists the values below a name.

**Test.** `FollowTest.valuesBelowAnEmptyEntryStayAsOnTheOldServer`.

**Cost.** The command parses each DN value. The delete of an emptied unit can bring a whole comparison.
