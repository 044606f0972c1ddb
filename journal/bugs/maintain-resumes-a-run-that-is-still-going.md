# `maintain --resume` went on beside a live run

**Found by.** A model, following the manual on real servers.

**How it showed.** It let the first run's server serve while the command still acted on it, and went on to the next wave.

**Cause.** Nothing locked the progress file or the cluster.

**Fix.** A run locks its file, and [claims every server](../one-maintenance-at-a-time.md).

**Test.** `MaintainTest.aLiveRunIsNotResumedAndADeadServerCanBeLeftOut`, `MaintenanceClaimTest`.
