# A server's own write refuses a waiting delete

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** A group's delete waits in a pipeline while one of its memberships ends. It gets unavailable (52), though no client wrote.

**Cause.** [A waiting delete](waiting-delete-erases-a-newer-saved-edit.md) counts every stamp in the entry's record, and a stamp does not say who wrote.

**Fix.** The [table of rival writes](../one-order-of-writes.md#late-writes) reads changes, and a change says who made it. What a server writes of its own accord is no reason to keep an entry.

**Test.** `OvertakenWritesTest.whatAServerWritesOfItsOwnAccordOvertakesNoDelete`.
