# A busy host refused plain writes

**How it showed.** With no fault, writes got unavailable (52): 2 of 227 from two clients that replaced one attribute, and a tree delete of 9,000 entries while others added
people to that tree. Under short freezes, so did 3 of 292,000 pipelined writes to entries that nobody else wrote. Nothing was lost, but few tools send a write again.

**Causes.** [The rule for late writes](../late-writes.md) refused more than it had to, in six ways.

- A write that had waited under 120 ms was dated by its stamp, and the next in the queue, which had waited a little longer, by its arrival. So the earlier one seemed to have overtaken the later.
  We first blamed stalls alone for the two clients. With those mended, 2 of 236 were still refused, and their message showed this.
- A gap of 60 ms made rivals of any two clients of one server. Neither of their writes can have been acknowledged in the gap, and no client gives up so soon.
- A write for the owner was refused after any such gap, with or without a rival.
- The owner dated a request by its own last word to the sender, which can be a second old. So requests that were sent after its stall counted as having waited through it.
- A write's arrival was worked out from two readings of the clock: the start of the replica's turn, less a wait that ran until now. After a slow turn it came out too early, and the client's own last write
  seemed to have overtaken it. This fits the three pipelined writes, but their messages were not recorded.
- A tree delete counted an entry that was added below its top as a newer write that it would undo. Listing a large tree takes long enough for that to be usual.

A large tree delete also started again after each write to the part that it had read, though its change names only the top.

**Fix.** A stall of under 120 ms is ignored if the leases outlasted it, and otherwise only other servers' changes are rivals. It stops no write on its way to the owner, whose sender now adds the time since that last word. Arrival takes one reading of the clock, and a write is newer only if it is dated over 120 ms after that.
Only a newer name of the entry itself overtakes a delete, and hiding a tree depends only on its top.

Raising the shortest stall to a whole lease would be simpler. But a server that no client reads from holds no lease, and its site goes on without it after 60 ms.

**What is left.** After a stall of 120 ms, the waiting writes need every site, and two clients of one attribute are rivals. A client may have given up by then, so only a refusal is true.

**Tests.** In `LateWritesTest`: `aShortStallMakesNoRivalsOfThisServersClients`, `norAnyAtAllIfTheLeasesOutlastedIt`, `butNotForOneThatWasAheadOfItInTheQueue`, `aSlowTurnDoesNotDateAWriteBeforeItsClientsLastOne` and
`anAddBelowItsTopDoesNotOvertakeATreeDeleteThatHasBegun`. `TreeDeleteTest.writesBelowTheTopDoNotHoldUpTheHiding`, and `OwnerHistoriesTest.theOwnerTellsAFreshRequestFromOneThatWaited`.
