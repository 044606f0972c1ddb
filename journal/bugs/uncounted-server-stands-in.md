# Servers that a writer had not counted stood in for it

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** In a site of three, one server was at its gate and another was late. The third saved a write. The first opened, lost its link to the writer, and answered without the write.

**Cause.** A write waits for half of the servers that take changes, and a reader needs more than half of the site. The two halves meet only if both count the same servers.
One that was at its gate, or whose disk was full or slow, was missing from the writer's count and then took part in the reader's.

**Fix.** A server that begins to count again needs each mate's own lease before it takes a stand-in's word. A mate that begins to count again stands in only after a fresh round of leases.
If a mate is frozen at that very moment, reads wait until it is apart and a catch-up has ended, instead of 60 ms.

**Tests.** `ExcuseHistoriesTest.aServerThatHasJustOpenedTakesNoStandInsWord` and `aServerWhoseDiskHadNoRoomDoesNotStandInAtOnce`.
