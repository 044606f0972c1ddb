# A flood kept other clients from large entries

**Found by** a model, in black-box testing of real servers.

**How it showed.** One application asked for a large entry on many connections and read no answer. Another client's reads of it got busy (51) throughout.

**Cause.** Searches that waited for memory formed no queue, so the flood took each bit of room.

**Fix.** `RoomQueue` gives one place to each account at each address. A queue of searches would not do: the flood adds them faster than room is made, so the wait would still pass its limit.

**Test.** `RoomQueueTest`.
