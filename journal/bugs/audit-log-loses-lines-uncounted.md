# The audit log could lose lines without saying so

**Found by** a model, reading the code. The test then showed it.

**How it showed.** Lines that could not be written were counted only with the next event. A server that stopped before one left no `dropped` line.

**Cause.** A flush with no events did nothing.

**Fix.** It also runs while a loss is not yet recorded.

**Test.** `AuditLogTest.aLossIsCountedThoughNoEventFollows`
