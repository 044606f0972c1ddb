# An unanswered write undid the next of its pipeline

**Found by** a model, by recording clients of real servers under faults.

**How it showed.** Of two resets in a pipeline, the first got timeLimitExceeded (3) at an owner that was cut off, and the second was saved. At the heal the first won.

**Cause.** [Dating a write by its arrival](../one-date-for-a-write.md) gave the second a version below the first's stamp. 0.6.0 did not have this bug.

**Fix.** An update that waits behind one of unknown outcome, which this server has not stamped, gets unavailable (52). One that is sent after that answer has the later date, and wins.

**Test.** `WaitingWriteTest.noneFollowsAWriteThatTheOwnerMayYetMake`.
