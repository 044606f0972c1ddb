# A backlog of group edits ended a server at every start

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data. Another model saw the leader's sizing by
reading the code.

**How it showed.** A server that had missed 30,000 groups of 80 members, about 50 MB of journal, ran out of a 512 MB heap at each start.

**Cause.** A bulk round ended by its changes' bytes, but a member is about 25 bytes in a change and about 500 in a round. Staged rounds had
the same fault, and a server staged whatever its leader had sized by a larger heap.

**Fix.** `RoundLoad` counts members as the blocks are unpacked. A round that passes its bound builds nothing, and is applied in halves, down
to the live path. Large changes count four times toward a round's end. The live path cuts its batches by weight, and encodes only one slice
ahead. A server stages no more than its own heap has room for. [Bounds in bytes](../bounds-in-bytes.md) has the options.

**Test.** `SmallHeapTest`, `BACKLOG_OF_GROUPS`, and `LargeChangesTest.aMateStagesOnlyARoundThatItsOwnHeapHasRoomFor`.
