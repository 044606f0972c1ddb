# SIGTERM cut off a write at a read-only server

**Found by** a model, in the final check of the promises on real servers.

**How it showed.** The connection closed within moments, where a full server gives its writes 2 s. Nothing that was acknowledged was lost.

**Cause.** `ReadOnlyServer.close` ended the run at once, and a drain closed the ports at once.

**Fix.** Both now refuse new writes, and wait as a full server does, by the one rule in `WriteGrace`. The network threads say whether an update is unanswered, since a relayed write that has ended may not have been answered yet. A stop or a drain takes from 0.25 to 2 s longer.

**Test.** `WriteGraceTest` and `LifecycleTest.aWriteIsUnderWayUntilItIsAnswered`. No test covers how `ReadOnlyServer` calls them, since it would need a real write to end within 2 s. We ran that on real servers.
