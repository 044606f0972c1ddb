# A maintenance that had waited ended a failed run's drain

**Found by** a model, reading the code, and then on real servers.

**How it showed.** Two runs started together on real servers. The first one's command failed, and left its wave drained. The second then let that wave serve, ran through all servers, and exited 0.

**Cause.** A new run checked the cluster's health before it waited for the other's claims, and then ended drains as a resumed run does. It did not check read-only servers at all.

**Fix.** A new run begins only if, while it has the claims, the full servers are healthy and none of its read-only servers is drained. It waits for that without the claims, and writes no progress file until then.

**Test.** `MaintainTest.aRunThatHasWaitedForAnotherLeavesDrainedWhatThatOneLeft`, and a step of `ReadOnlyTest`.
