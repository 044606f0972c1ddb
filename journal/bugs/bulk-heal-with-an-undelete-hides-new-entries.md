# A bulk heal with an undelete hid new entries

**Found by** a model, testing the unreleased changes to the core on real servers.

**How it showed.** After a heal, new people were listed by a search, but a read by DN got (32), a sign-in (49), and a second add took the name.

**Cause.** A staged round keeps the keys that it will change out of the cache. With an undelete it reads its names only as it moves in, so their files went past a cache that still said "no such name".

**Fix.** A round that writes files of names that late empties the cache, as one before serving does.

**Test.** `LargeRoundTest.aStagedRoundWithAnUndeleteShowsNamesThatWereMissingBefore`
