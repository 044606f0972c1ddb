# A search and a refusal rest on a write in doubt

**Found by** a model that tested the fix of [a read that showed a write that never counted](read-shows-a-write-that-never-counts.md), on real servers.

**How it shows.** A counter goes from 600 to 601, a racing plain write of 500 never counts, and the sites are cut apart. In the site of that write, reads of the entry get busy (51). But after 5,000 other writes, a search for `(uidNumber>=600)` succeeds with no entry. An add of the value 500 is told that it is there (20).

**Cause,** from reading the code. `Doubts.release` lets the common USN pass the write. The store then folds it and drops the old index key, so the search never meets the barred entry. A plain write's refusal waits only for the common USN, and does not look at `DoubtedEntries`.

**Open.** No fix was built. Holding the common USN for the whole partition was rejected on paper, since scans, backups and the store's folding wait for it.

**Test.** None yet.
