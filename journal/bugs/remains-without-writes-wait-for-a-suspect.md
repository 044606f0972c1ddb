# A damaged server and a witness with a new token wait for each other

**Found by** a model, in a search of the simulator's seeds: four of 60,000. It was not reproduced on real processes.

**How it showed.** One server found damage while a witness got a new token. Each waited for the other for ever.

**Cause.** A copy that is not proven to hold the journal's damaged part is refused while any witness is suspect. That protects the last copy of a write, and a new token cannot be told from a revert.

**Taken back.** Commit `028b7df` let the repair go ahead when no write that the copy lacks could be read from the damaged disk. It freed one of the four seeds, and was taken out again.
If the witness really was reverted, and the read errors would have passed, it gave up a saved write with no operator's word. Waiting costs only time, and emptying the damaged disk ends it.

**Fix, in part.** In a later search, four of five such seeds had a copy that lacked nothing and no way to prove it; three of those were traced, and had lost the summary, which names the disk's run.
Peers note what each invocation ID has reported durable. A copy with such a note for the damaged disk's ID, which holds that run past the damage, is now proven. That freed the four.
The status also names the witnesses that a repair waits for, so that an operator can remove a dead one.

**What remains.** Where the damage may hide changes that no copy has, "the witness never had them" and "the witness was reverted" leave the same bytes everywhere.
Only a second sync before each acknowledgement would tell them apart. The two still wait, as in seed 711057 at `42dd5030`, whose damage hid 117 changes that had reached nobody.
A disk that was itself at its gate now [proves its copy](damaged-fresh-copy-refuses-every-copy.md).

**Tests.** `DamageHistoriesTest.aDiskWithoutItsSummaryAndAWitnessWithANewTokenDoNotWaitForEachOther` and `aRepairNamesTheDeadWitnessThatItWaitsFor`.
