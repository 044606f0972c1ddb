# A restart forgets a write in doubt

**Found by** a model that tested the fix of [a read that showed a write that never counted](read-shows-a-write-that-never-counts.md), on real servers.

**How it shows.** A counter goes from 600 to 601, a racing plain write of 500 never counts, and the sites are cut apart. The site of that write saves 5,000 others, and one of its servers restarts. It returns 500 while its mates say busy (51). After the heal the counter is 601.

**Cause.** Doubts are kept only in memory. After a start, `Doubts.advance` looks for them in the last 4,096 changes, and not in layers.

**Open.** A scan of all those changes [barred entries that had long been saved](restart-in-a-cut-bars-a-saved-entry.md), and a wider one would do that more often. That bug's fix also makes a server forget a doubt that precedes the notice in its journal. Doubts belong on disk, which was not tried.

**Test.** `known-issues/writes/restart-forgets-a-doubted-write.py`, expected to fail.
