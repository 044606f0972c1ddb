# A restart in a cut barred an entry that had no write in doubt

**Found by** a model that tested [the bar on doubted entries](read-shows-a-write-that-never-counts.md) on real servers. That fix had caused it.

**How it showed.** A cut began while a notice was open. A server restarted, and then said busy (51) to every read that met the entry, until the heal.

**Cause.** A start scans the last 4,096 changes, and doubted every plain write under the notice, however long ago it was saved. Such a doubt now lasted.

**Fix.** A doubt that a start finds before the notice in its journal lapses after 5 s, as all did before. That is not exact: a racing write lies there too on the server that made it. The exact fix is to keep doubts on disk.

**Test.** `OrderHistoriesTest.aRestartInACutDoesNotBarWhatWasSavedBeforeTheNotice`
