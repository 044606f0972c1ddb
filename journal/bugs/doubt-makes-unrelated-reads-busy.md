# A stalled owner holds up reads of unrelated entries

**Found by** a model, with a recorder of mixed writes on five servers in three sites. It is open, and 0.7.0 did not have it.

**How it shows.** The owner was paused for 4.4 s while plain and conditional writes raced. In all three sites, reads of entries that had been written since then waited up to 3 s and got busy (51). That was 17 of 11,129 reads in 150 s of faults. 0.7.0 answered all of its reads under the same faults. Sign-ins and searches of an entry that nobody wrote were not refused.

A script forces the race, leaves the owner frozen, and then writes and reads another entry:

| | The read's time, in each run |
|---|---|
| Now | 4.77, 4.76 and 4.76 s |
| Now, with a plain write that races nothing | 0.02 s |
| 0.7.0 | Under 0.01 s, twice |

All of those reads got success. The script forces the wait, and not the refusal.

**Cause.** A held answer knows only the newest USN that it rests on. So `Doubts` holds every answer from a [doubtful write's](../one-order-of-writes.md#notices) USN on, whatever its entry. If the doubt ends as passed, it refuses them.

**What was weighed.** These were judged by reading the code, and none was built.

| Option | Finding |
|---|---|
| Work a refused read out again | It would end the refusals and leave the wait. The script's read waits although nothing is refused. |
| Hold only answers whose USN is the doubtful write's | Unsafe. A second write to that entry, or a newer entry in the same search, raises the USN and hides the first. `StoreHistory` also notes a whole batch under one USN. |
| Let no read wait | Unsafe. It is a mutant that `BrokenOrderRulesTest` catches. |
| Hold only reads of the entries that the doubt's cells name | Unsafe. A member's cell names the group, but the write also shows in the member's `memberOf` and rights. |
| Compare the entries that a read asked for with all that the change bore on | It looks exact, and is the one to build. |

The last needs more than a rule in `Doubts`:

- A read is often worked out before the change is judged, so `Dependence` must keep the recently changed entries that it asked for. It can then no longer stop looking once it has met the newest USN, and binds and searches use that shortcut.
- The directory must say which entries a change wrote or relinked, and whether it bore on all of them.
- Reads that depend on everything would still wait, and so would read-only servers, which take the journal in order.
- The simulator cannot check it yet. Each of its reads takes the whole store, and none runs `Dependence`. It needs reads of one entry, and a mutant that forgets an entry.

A mistake there would show a reader a value that never counted, which is worse than the wait.

**Test.** `testing/known-issues/writes/stalled-owner-holds-up-reads-of-other-entries.py`, expected to fail.
