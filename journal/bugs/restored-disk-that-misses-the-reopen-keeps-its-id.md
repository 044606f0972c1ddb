# A restored disk that started after the `reopen` kept its invocation ID

**Found by** a model, on real servers. Four disks were put back, three servers started, and the archive kept them closed. After `reopen` the status asked for the fourth.
It opened under its old invocation ID, with its highest USN down from 163 to 72. A client that polls it by `uSNChanged` would have missed changes.

**Cause.** A server took a new ID only if the archive had told it of the loss before it saw the reopening's mark. One that finds a running server does not wait for the archive, and the archive soon begins anew without the lost writes.

**Fix.** In a cluster with an archive, a disk that learns of a reopening at its gate takes a new ID, whatever the archive has said.

A disk that was only away cannot be told from a restored one, so it takes one too, and then needs the servers that a reverted one needs. Its writes are still taken: its journal has the mark by then, so the fence admits it.
The other way was to put the lost heads into the ledger. That stores more, and a server that stopped before those writes lacks them too.

**Tests.** `ArchiveHistoriesTest.aRestoredDiskThatStartsAfterTheReopenTakesANewIdentityToo`, with a mutant, and `aSiteThatWasOnlyAwayDuringTheReopenBringsItsWritesBack`.
