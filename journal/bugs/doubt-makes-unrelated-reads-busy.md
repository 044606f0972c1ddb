# A stalled owner makes reads of unrelated entries busy

**Found by** a model, with a recorder of mixed writes on five servers in three sites. It is open.

**How it showed.** The owner was paused for 4.4 s while plain and conditional writes raced. In all three sites, reads of entries that had been written since then waited up to 3 s and got busy (51). That was 17 of 11,129 reads in 150 s of faults. 0.7.0 answered all of its reads under the same faults. Sign-ins and searches of an entry that nobody wrote were not refused.

**Cause.** A held answer knows only the newest USN that it rests on. When a [doubt](../one-order-of-writes.md#notices) ends as passed, `Doubts` refuses every answer from that write's USN on, whatever its entry.

**What would fix it.** Work such a read out again, or let it name the entries that it has read. Neither has been tried, and no script forces the race yet.
