# The end of a backlog held up writes

**Found by** a model, when new messages shifted the simulator's draws and a heal's slowest write took 250.4 ms against a limit of 250.

**Cause.** A backlog's last messages are too small to count as backlog, and so were admitted like live writes, far beyond the tail.

**Fix.** Only a stream that is level gets that allowance. The slowest write fell to 202 ms, and four other seeds did not change (163 to 213 ms).
A shorter overdraft for the whole backlog halved p99, but raised this seed's slowest write to 330 ms, and was not kept.

**Test.** `HealTest.aFastServerDoesNotRunAwayFromItsSlowWitnesses`
