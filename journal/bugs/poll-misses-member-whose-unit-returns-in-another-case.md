# A poll missed a member whose unit returned in another case

**Found by.** A model, comparing a polling client with real servers under load. Another traced it.

**How it showed.** A member value named no entry yet, below `ou=ward`. The unit was deleted, and added again as `ou=Ward`. The server now showed that spelling, but the group's `uSNChanged` had not moved. A random test then found another way within its first seed.

**Cause.** An add dates no other entry, so it must not change how a value is shown. A value that waited therefore kept its own spelling, but only as a whole, and only while the entry that it was bound below lived and nothing on its way had been renamed or deleted.

**Fix.** The rule holds for each RDN. A value keeps its own spelling of the lowest entries on its way that were added and never renamed, also once they are deleted. Plain text stays as it was written until an entry on its way is renamed. The other option was to date the groups at each add, which costs every add a look into each index of names.

**Test.** `PolledSpellingsTest`. It passed 1,000 random histories on one server.
