# A pipelined URL overtakes the rename of its base

**Found** by a model that sent updates without waiting, on a real server. A client renamed a unit, added a new one of the old name, and added a dynamic group of that one. The group got the renamed unit's people.

**Cause.** Updates stay in order if one mentions a name that the other changes. Only DN values counted as mentions, though a URL's names are now bound to entries too.

**Fix.** An update that writes or asserts `memberURL` stays in order with all others of its connection. Parsing URLs on the network thread would take too long, so such writes lose their pipelining.

**Test.** `FootprintTest.aUrlStaysInOrderWithTheRenameOfItsBase`.
