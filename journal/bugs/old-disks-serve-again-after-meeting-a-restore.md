# Old disks served again after meeting a restore

**Found by.** A model, in fault testing of unchanged 0.4.0 servers as separate processes.

**How it showed.** Three old servers met a restore and closed. The network was cut again, and 20 s later they acknowledged writes that were lost.

**Cause.** The later epoch was forgotten on purpose, so that stopping a mistaken restore would let the old servers open.

**Fix.** It is stored. A mistaken restore is given up with `ratchet reopen`.

**Test.** `DismissalHistoriesTest.serversThatMetARestoreStayClosedWithoutItUntilAnOperatorGivesItUp`.
