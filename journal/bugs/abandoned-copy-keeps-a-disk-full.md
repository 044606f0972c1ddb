# An abandoned copy could keep a disk full

**Found by.** A model, by reading the code. It was not reproduced on 0.4.0.

**How it showed.** It would take a crash during a copy, on a disk with no byte free.

**Cause.** Abandoned copies were deleted only after the store had opened, which needs some room.

**Fix.** An opening that fails deletes them too. A server on a tmpfs that such a folder filled to the last byte then serves again.

**Test.** `StorageTest.anOpeningThatFailsStillFreesAbandonedCopies`.
