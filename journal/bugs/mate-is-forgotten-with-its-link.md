# A server of the site was forgotten with its link

**Found by.** A model, by a search of the simulator's seeds (409383 at `a1d89fe6`). It was not reproduced on real processes.

**How it showed.** A server with a nearly full disk answered without a write that a new clone of its site had saved. The partition 12 ms earlier had no part in it.

**Cause.** The full disk took no changes, so its roster lacked the clone, which was a mate only for its link. When that link closed, the clone's lease was dropped, with the write that it named.
A writer forgot such a reader, and the lease that it had granted, in the same way.

**Fix.** A server that served over a link stays a mate until the roster has news of it.

**Cost.** One that dies before its entry reaches anyone is reported missing until a restart.

**Test.** `LaggingReaderHistoriesTest.aWriterThatOnlyItsLinkMadeKnownIsNotForgottenWithThatLink`.
