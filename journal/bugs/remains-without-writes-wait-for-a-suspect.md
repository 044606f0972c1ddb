# A damaged server and a witness with a new token wait for each other

**Found by** a model, in a search of the simulator's seeds: four of 60,000. It was not reproduced on real processes.

**How it showed.** One server found damage while a witness got a new token. Each waited for the other for ever.

**Cause.** A copy that is not proven to hold the journal's damaged part is refused while any witness is suspect. That protects the last copy of a write, and a new token cannot be told from a revert.

**Not fixed.** Commit `028b7df` let the repair go ahead when no write that the copy lacks could be read from the damaged disk. It freed one of the four seeds, and was taken out again.
If the witness really was reverted, and the read errors would have passed, it gave up a saved write with no operator's word. Waiting costs only time, and emptying the damaged disk ends it.

Two of the other seeds had disks that might hold such a write. The fourth waits for a dead witness that the status does not name.

**Test.** None yet.
