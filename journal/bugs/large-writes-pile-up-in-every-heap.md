# Large writes piled up in every server's heap

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** One user replaced her 6 MB photo about 130 times, and all three servers ran out of a 1 GB heap.

**Cause.** The tail that write checks consult was trimmed after every 256th change, whatever the changes weighed. A write that was slow to
prepare could also hold the trim back without limit.

**Fix.** The tail counts what each change costs, as bytes and as decoded parts, and is trimmed after every 4 MiB too. Beyond 32 MiB of
applied changes it drops them anyway, and the slow write starts again. A change with over 32,768 parts is not indexed at all, and counts as
having touched everything.

**Test.** `LargeWritesTest.theTailLetsGoOfLargeChangesOnceTheyAreShown` and `aSlowWriteHoldsBackOnlySoMuchAndThenStartsAgain`.
