# A backlog crosses the WAN again for the history

**Found by** a model that tested 0.8.0 on real servers.

**How it shows.** After a partition, a site fetches 80 MB of photos as layers. Once it has mounted them, the line carries them again.

**Cause,** from reading the code. A mount leaves no changes in the journal, so `JournalFollower.read` passes over it. `HistoryService.fill` then fetches the changes from the other site's keeper.

**Open.** No fix was built.

**Test.** None yet.
