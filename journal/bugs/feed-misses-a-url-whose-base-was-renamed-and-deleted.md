# The feed misses a URL whose base was renamed and deleted

**Found** by a model that compared a feed's copy with searches under random writes, on real servers. A unit that a `memberURL` named was renamed and deleted between two visits. The server showed the new name, and the copy kept the old one for good.

**Cause.** The feed sent a dynamic group again only if a live entry that its URLs name had moved. A URL also took the spelling of the name's next holder, whose add dates no group.

**Fix.** After the delete of an entry that was ever renamed, the feed sends every dynamic group in its result, since nothing says which URLs named that entry. A URL keeps its own spelling of an added entry's name, as a DN value does.

**Test.** `FeedTest.soItDoesIfTheRenamedEntryIsGoneBeforeTheNextVisit`.
