# SIGTERM cuts off a write at a read-only server

**Found by** a model, in the final check of the promises on real servers.

**How it shows.** The connection closes within moments, where a full server gives its writes 2 s. Nothing that was acknowledged is lost.

**Cause.** `ReadOnlyServer.close` ends the run at once, and has nothing like `Drain.finishWrites`.

**Open.** No fix was tried.

**Test.** `known-issues/readonly/sigterm-cuts-off-a-write-at-a-read-only-server.py`, expected to fail.
