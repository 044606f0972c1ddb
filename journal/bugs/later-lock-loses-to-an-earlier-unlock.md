# A later lock lost to an earlier unlock

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** In a partition, one site locked and unlocked an account 30 times. The other locked it two seconds later. After the heal it signed in everywhere.

**Cause.** Each permanent lock took its last version plus 1,000, to [stay ahead of lockouts](../lock-versions.md) that rose by one. Locks in quick succession so ran a second further ahead of the clock each time. A test even required that lead.

**Fix.** A lock takes an ordinary version. A lockout that cannot win by its time takes a step, so no chain of them reaches the next version, and the margin is gone.

**Test.** `RepeatedLocksTest.aLaterUnlockWins` and `aLaterLockWins`. They replace the test that required the lead.
