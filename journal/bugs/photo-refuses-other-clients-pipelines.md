# A photo had other clients' pipelined writes refused

**Found by** a model, which ran the same bulk loads on 0.7.0 and on the [new order of writes](../one-order-of-writes.md#late-writes). It was never released.

**How it showed.** One client saved photos of 2.2 MB. Another added members to an unrelated group, 500 requests at a time, and 438 of 1,499 got unavailable (52) for "a newer write". 0.7.0 took all.

**Cause.** `RivalWrites` kept no change of over 2 MiB, and no more than 8 MiB in all. Whatever it dropped put every waiting write in doubt, in any entry.

**Fix.** What makes a change dear to read is the number of its keys, and not its bytes. A change of over 2 KiB that has few keys is read at once, and takes no room in the queue.

**Test.** `OvertakenWritesTest.photosOvertakeOnlyAWriteOfTheirAttribute`.
