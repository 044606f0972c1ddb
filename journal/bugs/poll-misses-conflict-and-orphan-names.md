# A poll missed the names that conflicts give

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** After a heal, a loser's marked name, an orphan's move and `cn=LostAndFound` itself were in no poll.

**Cause.** Those names are worked out as an entry is read, so nothing was written to it.

**Fix.** [Such entries are dated](../what-a-poll-must-see.md), also when they get their names back.

**Test.** `DisplacedEntriesTest`.
