# A damaged server refused copies that lacked nothing

**Found by.** A model, by a search of the simulator's seeds (707995 at `42dd5030`). It was not reproduced on real processes.

**How it showed.** A server that had just been seeded found damage, while a witness got a new token. Each waited for the other. With sound witnesses, the same repair went through.

**Cause.** The end of its journal did not say whose journal it was. So no copy could be proven to hold the damaged part, and an unproven copy is refused while a witness is suspect.

**Fix.** Each batch names the journal's end, under the run that took it there. For a fresh copy that is its source's run. `Salvage.reachesEqualJournal` then finds the proof in any sound batch that the copy holds.

**Cost.** One position, about 20 bytes, in each batch. The format is the same.

**What remains.** [Damage that hides changes which no copy has](remains-without-writes-wait-for-a-suspect.md).

**Test.** `DamageHistoriesTest.aFreshCopyThatIsDamagedAndAWitnessWithANewTokenDoNotWaitForEachOther`. It also fails without `reachesEqualJournal`.
