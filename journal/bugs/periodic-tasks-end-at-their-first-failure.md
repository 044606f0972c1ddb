# Periodic tasks ended at their first failure

**Found by.** A model, reviewing the design.

**How it showed.** It was not seen on a server. One exception would have ended, until the next run or start, the finishing of tree deletes, the saving of lockouts, the closing of idle connections or the purging of tombstones. Several would have logged nothing.

**Cause.** A scheduled executor cancels a task that throws, and each loop on a thread of its own had its own idea of what to catch.

**Fix.** `Periodic` takes each turn. It logs the first failure of a series, counts all in `ratchet_task_failures_total`, and raises an alarm in the status until a turn succeeds. A read-only server has the log line and the count, but no alarm.

**Test.** `PeriodicTest`.
