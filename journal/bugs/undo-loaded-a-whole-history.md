# An undo of one change ran its server out of heap

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An entry had had a value of 900 KB replaced 360 times. An undo of a change to its description ended a server with 512 MB of heap.

**Cause.** The undo loaded all events of each entry, with all their values, for up to 512 entries at once.

**Fix.** `EventReader` holds up to 64 KiB of an entry's events without asking. For more it waits for room in one budget for the process, a sixth of the heap. If that is too little, it keeps only the attributes that void changes bear on, and drops the oldest events from before them. If those that decide do not fit, the entry is listed. The change log no longer keeps the values of the events by which it finds names.

**Test.** `LongHistoryUndoTest`.
