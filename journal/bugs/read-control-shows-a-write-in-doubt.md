# A later write's read control showed a write in doubt (fixed)

**Found by** a model, on three real sites that were 300 ms apart. It was never released.

**How it showed.** A plain write of `mail` raced a conditional one, and the owner was frozen before it decided. Every search, compare, bind and feed that could show the new `mail` waited. But a write of the same entry's `description` got its answer after 0.7 s, with the new `mail` in its pre-read or post-read control. A doubtful end of a membership showed in `memberOf` in the same way.

The value stayed in those runs. Had the owner passed the write, a client would have read a value that never counted.

**Cause.** A saved write's answer waited only for a doubt about that write itself. Nothing treated its controls as a read.

**Fix.** If a write with a read control is saved while an earlier change is in doubt, `Update` finds what the controls rest on, as a search does, and waits. It waits for nothing later than its own write, so a busy counter needs no second round. A write without such a control does not wait.

If the earlier write is passed, the answer is timeLimitExceeded (3), without the entries. Busy (51) would say that nothing was written.

**What is left.** The entries are taken when the write is made. If the earlier write is passed before the later one is saved, no doubt is open any more, and the control still shows it. That is from the code. A search has [the same gap](../one-order-of-writes.md#notices), for a shorter time. To close both, `Doubts` would have to remember passed writes until every answer from before has asked.

**Test.** `HeldRepliesTest.aLaterWritesReadControlWaitsForTheWriteInDoubt`.
