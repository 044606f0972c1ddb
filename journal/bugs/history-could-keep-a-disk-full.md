# The history could keep a disk full

**Symptom.** A keeper with a small disk stopped taking writes for good, once its history had filled that.

**Causes.**
- The budget was 10 GB whatever the disk had.
- All background work stopped on a full disk, and the expiry was part of it.
- A drop deleted only the files that lay wholly within the period, and none of the newest level. A small store has no such file.

**Fix.** The expiry runs on a full disk too, and compacts what it has dropped. The history takes no more than it leaves free. A copy that a clone or a former keeper holds goes when the disk is full.

A rule of free space alone lost: any other program that filled the disk would erase the whole history. So it may always have a twentieth of the disk.

**Test.** `FullDiskCopyTest.theHistoryGivesWayOnASmallDisk` and `HistoryStoreTest.whatIsDroppedLeavesTheDisk`.

**That test failed once, on a crowded host.** It made 80 large writes and waited for the history to outgrow its budget. Every journal was kept for 2 s, and the log showed half of the writes trimmed within 3 s of the disk's being full, which pauses the recording.
So the history had most likely never got them; the run left no store to confirm that. Now only the small disk has the short journal, and the test goes on writing until the history has to give way.
