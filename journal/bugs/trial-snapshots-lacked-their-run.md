# A trial's snapshots lacked their run

**Found by.** A model, in a trial on separate machines.

**How it showed.** `snapshot` no longer noted the server's run, which a clone's probe needs to show that the clone has a new one.

**Cause.** The metric had been renamed to `ratchet_run_info`, and the script took a missing metric for an empty run. Only the long tier rehearsed a trial.

**Fix.** It reads the new name, and fails if the server does not tell its run. CI rehearses every step.

**Test.** `testing/trial/rehearse`.
