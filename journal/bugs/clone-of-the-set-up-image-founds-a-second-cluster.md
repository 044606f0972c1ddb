# A clone of the set-up image founded a second cluster

**Found by** a model, testing real servers after reading the code.

**How it showed.** A clone of the first server's disk from just after `ratchet init` started beside an empty server, while they reached no other. They became a second cluster under the same credentials, and signed in a deleted user for good.

**Cause.** `init` stored no address and no token, and a block-level copy keeps its inodes.

**Fix.** The disk has [a ticket](../founding-ticket.md). The clone finds that it names another machine, or that another address has taken it. It stays closed until it reaches the cluster, and joins as a clone.

**Test.** `FirstStartTest.aCloneFromBeforeTheFirstStartFindsItsTicketTaken`.
