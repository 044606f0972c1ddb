# A paged search put a live unit in LostAndFound

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** After two moves between two pages, every client of that server saw a unit below `cn=LostAndFound`.

**Cause.** The search placed a record that it had read before the moves. With the present ancestors it formed a cycle, and the tree remembered their places for all readers.

**Fix.** Places in a cycle that passes through the caller's record are not remembered. That record is the only one that may be old.

**Test.** `EffectiveEditsTest.anOldRecordPutsNoLiveUnitInLostAndFound`
