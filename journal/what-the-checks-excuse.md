# What the checks excuse

A review by a model found that the simulator, the bench and the trial forgave more than the guarantees do. Each excuse was narrowed, or is listed here with its reason.

## The bench and the trial

| Check | Before | Now |
|---|---|---|
| `SavedWritesCheck`, `ForwardReadsCheck` | One unanswered write excused its value for good. A membership has two values, so two timeouts blinded both checks. | `UnknownWrites` lets each take effect once. A session that has seen it, and has then seen or saved another value, may not see it again. If it saved one, the key may not end with it either. |
| `trial/report.py` | A heal of five minutes passed, and failed requests were only counted. | A heal has 60 s. Requests may fail only from a step's first fault until 60 s after its last. |

`VerdictTest` has five forged records that the old checks passed, and `trial/test_report.py` has three tests that the old report failed.

A time limit on unanswered writes lost: the guarantees let one appear at any later time. Reads of other sessions prove no order either, unless the clocks are trusted, so only the writer's own session counts.

## The audit

Neither of its two wide excuses was narrowed.

- A revert that nothing detects excuses its site until the cluster has converged. The guarantees do the same: reads then go forward only with the session control, and `sessions` still checks that.
- A server counts as away until it next answers, and marks may last until the next barrier. Any shorter limit is a time, which a slow host breaks, and the guarantees name none but the 60 s that `in_time` checks.
