# A restore of all disks passed unremarked

**Found by** a model, in using real servers with `token = none` on volumes that were put back together.

**How it showed.** A deleted user signed in. `ratchet token check` had said that no restored disk is missed, and the status was that of any healthy cluster.

**Cause.** Such a restore leaves the same bytes as a power cut, after which the servers must open. So the claim was wrong, and no rule can close the gap.

**Fix.** The claim is gone, and the status says for a day that all servers were down together. Each server reports when the disk that it found ends, and when it started. Every start is journaled on all servers that are up, so all were down if every disk ends before the first start.

A file that each server rewrites every few seconds would give the time of the stop, and not that of the last change. But the last change is what tells an operator whether writes are missing, and it needs no new write. The note goes when any server restarts again.

**Test.** `DiagnosisTest.serversWhoseDisksAllEndBeforeTheFirstStartWereDownTogether`.
