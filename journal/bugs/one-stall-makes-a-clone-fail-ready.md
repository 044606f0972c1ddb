# One stall made a clone fail `/ready`

**Found by** a model, reading [the new rule for `/ready`](../leases-and-links-on-noisy-hosts.md#ready) before its release.

**How it showed.** In the simulator, a clone's store stood still once for 0.3 s. About three seconds later the clone called itself slow, just as it got its lease back.

**Cause.** A server was slow after three seconds on probation. A member's probation is half a second, so that takes many verdicts. A clone's is three seconds, so it took one.

**Fix.** For `/ready`, a verdict counts for half a second on every server. Leases are unchanged.

**Test.** `ReadSiteTest.aCloneIsSlowOnlyIfItsSiteKeepsNamingItLate`.
