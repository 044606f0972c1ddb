# Counting conflicts held every conflicted entry at once

**Found by.** A model, by reading every queue, batch and cache after the stress tests' finds.

**How it showed.** Not seen on real servers. With 300 conflicts of people with 200 KB photos, the count that the status and the metrics show
ran a 96 MB test process out of heap.

**Cause.** `ConflictReport` returned lists of whole entries. The console's pages of 200 entries, a long search's eight slices, the index
builder's 512 entries, a sweep's 32 waiting frames and its table of parked links, the audit log's 250,000 events, and the journal's queue
while a re-seed copies changes into it were bounded by count in the same way.

**Fix.** The report gives streams, the console keeps only the lines that it shows, and the others have a bound in bytes or read as they go.

**Test.** `SmallHeapTest`, `CONFLICTS_WITH_PHOTOS`, and `AuditQueueTest`. The other bounds have no test of their own.
