# A read showed a write that never counted

**Found by** a model that tested 0.8.0 on real servers. The manual had it as a limit.

**How it showed.** A counter was set to 500 in one site just as the owner incremented it from 600, and the sites were then cut apart. A client read 600, then 500 for as long as the cut lasted, and then 601.

**Cause.** `Doubts` held reads for 5 s and then let them go, so that a partition would not stop the site. The simulator's checker excused that.

**Fix.** After 5 s the doubt bars its entries, and holds nothing else. Each read starts with the set of `DoubtedEntries`, and gets busy (51) if it meets one. A server with such a doubt looks for the owner at once, so a dead one is replaced. The checker's excuse is gone.

Holding the common USN for the whole partition was rejected on paper. Scans, refusals, backups, read-only servers and the store's folding all wait for it.
We first barred every read that met the entry. A doubt about an `ou` then stopped all searches below it, so an entry with children counts only if it is returned or compared.

**Test.** `OrderHistoriesTest.norIsItReadWhileACutKeepsTheOwnersWordAway` and the one after it, with a mutant in `BrokenOrderRulesTest`. `DoubtedEntriesTest` for what is barred.

**Cost.** That entry cannot be read or signed in to in that site until an owner is in reach.

**Open.** Read-only servers, feeds that persist, the change log, the console and backups still show the write after 5 s, and later its correction. So does a server that restarts, if the write lies before the notice in its journal or over 4,096 changes back.
Once the store has folded the write, a search by the old value finds nothing, and a refused write can tell of the new one.
