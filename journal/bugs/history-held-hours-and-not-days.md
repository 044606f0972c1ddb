# By default the history held 18 hours, and not 90 days

**Found by.** A model, comparing the manual with the defaults.

**How it showed.** At 3,000 writes a second, an undo on Monday could not reach Friday's job, however large the disk.

**Cause.** `history-size` was 10 GB by default.

**Fix.** It is 2,000 GB. The bound that counts is now the one that was there already: the history takes no more of the disk than it leaves free.

**Test.** `HistorySizeTest`.
