# An old disk dropped a restore's numbers from the note

**Found by** a model, reading the code.

**How it showed.** A whole restore gave out numbers, and was then given up for the old disks. Their server wrote `used-numbers` anew, without the restore's pools, so a later restore could give those numbers again. A unit test showed it.

**Cause.** `UsedPools.write` replaced the note with what its own ledger knew.

**Fix.** It adds to the note. A note that is damaged, or has more pools from elsewhere than a restore would skip, begins again. The old disks themselves can still give out the numbers of the restore that they replace, since no running server reads the note.

**Test.** `UsedPoolsTest`.
