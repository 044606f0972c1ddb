# A stalled owner held up reads of unrelated entries

**Found by** a model, with a recorder of mixed writes on five servers in three sites. 0.7.0 did not have it.

**How it showed.** The owner was paused for 4.4 s while plain and conditional writes raced. In all three sites, reads of entries that had been written since then waited up to 3 s and got busy (51). That was 17 of 11,129 reads in 150 s of faults. 0.7.0 answered all of its reads under the same faults. Sign-ins and searches of an entry that nobody wrote were not refused.

A script forced the race, left the owner frozen, and then wrote and read another entry:

| | The read's time, in each run |
|---|---|
| With the bug | 4.77, 4.76 and 4.76 s |
| The same, with a plain write that races nothing | 0.02 s |
| 0.7.0 | Under 0.01 s, twice |

All of those reads got success. The script forced the wait, and not the refusal.

**Cause.** A held answer knew only the newest USN that it rested on. So `Doubts` held every answer from a [doubtful write's](../one-order-of-writes.md#notices) USN on, whatever its entry. If the doubt ended as passed, it refused them.

**What was weighed.** These were judged by reading the code, and only the last was built.

| Option | Finding |
|---|---|
| Work a refused read out again | It would end the refusals and leave the wait. The script's read waits although nothing is refused. |
| Hold only answers whose USN is the doubtful write's | Unsafe. A second write to that entry, or a newer entry in the same search, raises the USN and hides the first. `StoreHistory` also notes a whole batch under one USN. |
| Let no read wait | Unsafe. It is a mutant that `BrokenOrderRulesTest` catches. |
| Hold only reads of the entries that the doubt's cells name | Unsafe. A member's cell names the group, but the write also shows in the member's `memberOf` and rights. |
| Compare the entries that a read asked for with all that the change bore on | Built. |

**Fix.** The last option. `Dependence` keeps the entries that a read asked for and that have changed since the common USN, and no longer stops looking at the newest. A held answer can then say whether it rests on a given change: it does if that change's batch wrote one of those entries.
The batch's list comes from `StoreHistory`, and not from the doubt's cells, so it has a group's members too. `Doubts` lets go every answer that is judged and rests on no open doubt, and refuses only those that rest on a passed one.

A read still rests on everything up to its USN if it scans, meets over 64 entries that have just changed, or follows a change that may bear on any entry, such as one of the configuration. So do refused writes, backups and read-only servers, which take the journal in order.
Nothing is added to a read that meets no such entry. The script's read now takes 0.03 s, twice.

The simulator's reads still take the whole store, so the two halves are tested apart.

**Tests.** `HeldRepliesTest.aWriteInDoubtHoldsOnlyTheReadsOfWhatItWrote` and the two after it, for what a read rests on. `OrderHistoriesTest.aStalledOwnerHoldsOnlyTheAnswersThatRestOnTheRace` for the replica, with a mutant in `BrokenOrderRulesTest` that lets every answer go.
