# A later write's read control showed a write in doubt (fixed)

**Found by** a model, on three real sites that were 300 ms apart. It was never released.

**How it showed.** A plain write of `mail` raced a conditional one, and the owner was frozen before it decided. Every search, compare, bind and feed that could show the new `mail` waited. But a write of the same entry's `description` got its answer after 0.7 s, with the new `mail` in its pre-read or post-read control. A doubtful end of a membership showed in `memberOf` in the same way.

The value stayed in those runs. Had the owner passed the write, a client would have read a value that never counted.

**Cause.** A saved write's answer waited only for a doubt about that write itself. Nothing treated its controls as a read.

**Fix.** If a write with a read control is saved while an earlier change is in doubt, `Update` finds what the controls rest on, as a search does, and waits. It waits for nothing later than its own write, so a busy counter needs no second round. A write without such a control does not wait.

If the earlier write is passed, the answer is timeLimitExceeded (3), without the entries. Busy (51) would say that nothing was written.

**A second gap.** The entries are taken when the write is made. If the earlier write was passed before the later one was saved, no doubt was open any more, and the control still showed it. A search, a compare and a bind had the same gap, for as long as they took. It was read from the code, and then forced in tests.

Now each request notes a `ReadStart` before it reads. Before its answer leaves, it asks whether a write that it rests on has been passed since.

| Way to remember passed writes | Verdict |
|---|---|
| Only the last one's USN | Not built. Every request that was open at that moment would get busy, whatever it had read. |
| A list, for some seconds or up to some length | Not built. A slow request outlives either. |
| **Each moment links to the next** (`PassedWrites`) | Chosen. A request holds its own moment, and the garbage collector drops what no request needs. With no race, it costs one small object and three reads of memory. |

**Tests.** In `HeldRepliesTest`, `aLaterWritesReadControlWaitsForTheWriteInDoubt` and the two after it. `OrderHistoriesTest.aReadThatBeganBeforeAWriteWasPassedLearnsOfItHoweverLateItAsks` has the real race.
