# One change could be too large for other servers

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** Two cases. In `one-delete-kills-smaller-servers-at-every-start`, a delete that edited 800,000 devices ended the two
servers with 512 MB of heap at every start. In `change-too-large-to-send-wedges-its-server`, a rename of over 512 MiB was journaled, no peer
took a frame of that size, and the server never saved a write again.

**Cause.** Nothing bounded a change. It was decoded and encoded whole, by the write checks and by the store.

**Fix.** `ChangeSize` caps a change at 32 MiB and 500,000 parts on every server, and a larger write gets (11) with nothing written. For a
larger change that 0.4.0 has journaled, the write checks do not decode it, `SlicedChange` applies it an operation at a time, and a link
takes a frame of any size. Its bytes are still held whole, a few times over, while it is sent or journaled. Renames and deletes no longer
make such changes, which is a fix of its own.

**Test.** `LargeWritesTest.aChangeThatSomeServerCouldNotTakeIsNotJournaled`, and `SmallHeapTest`, `ONE_CHANGE_OF_MANY_ENTRIES` and
`ONE_CHANGE_OF_MANY_MEMBERS`.
