# A member whom follow copied never got the group's role

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A person joined a group on OpenLDAP after the export. `follow` exited 0 and the group showed her, but she had none of its rights.

**Cause.** slapd lists the older group before the newer person, so the value was written before its entry, and such a value gives no right.

**Fix.** An add makes the entries that name it be read again, and a group's values that name copied entries are then written again. That is what an import of the same state gives. Holding the group back until its members had arrived would not do: a group that is read now may name a person whose news is still on its way.

**Test.** `FollowTest.aMemberWhoIsListedAfterHerGroupGetsItsRole`
