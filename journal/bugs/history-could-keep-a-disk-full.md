# The history could keep a disk full

**Symptom.** A keeper with a small disk stopped taking writes for good, once its history had filled that.

**Causes.**
- The budget was 10 GB whatever the disk had.
- All background work stopped on a full disk, and the expiry was part of it.
- A drop deleted only the files that lay wholly within the period, and none of the newest level. A small store has no such file.

**Fix.** The expiry runs on a full disk too, and compacts what it has dropped. The history takes no more than it leaves free. A copy that a clone or a former keeper holds goes when the disk is full.

A rule of free space alone lost: any other program that filled the disk would erase the whole history. So it may always have a twentieth of the disk.

**Test.** `FullDiskCopyTest.theHistoryGivesWayOnASmallDisk` and `HistoryStoreTest.whatIsDroppedLeavesTheDisk`.

**That test failed by chance.** It gave the small disk to the founder, which need not be a keeper: a founder enters the roster only once it has a witness, so two others can be older.
Our first guess was that the short journal lost changes before they were recorded. A version that wrote seven times as much failed too, with a disk that never stayed full. Now the third server joins later, and the workload is as it was.
