# A paused maintenance and its successor could wait for each other

**Found by** a model, reading the code.

**How it showed.** A run that was paused for over 30 s went on renewing. It took the claim on each server that its successor restarted, and both would then wait until `--wait`. This was not tried on real servers.

**Cause.** A run that had once had every claim never gave one back before its end.

**Fix.** A run gives its claims back, and stops renewing, when another has more of them, or as many and a lower name. It does not give way to the few old claims that a revert brings back.

**Test.** `MaintenanceLockTest`.
