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

## The simulator

| Excuse | Before | Now |
|---|---|---|
| Setting the clocks | Any one clock was wrong, and a server lacked the time. | The living voters' clocks leave the median open. |
| `DatesAreRight` | No seed called it. | It judges each saved write until two clocks have been wrong alike. |
| `mayBeMissed` | Once most voters were lost, any server could miss any change. | Lost voters excuse nothing. A change may be missed if two of its holders were lost before all had it, or all of them were. |
| Removing the dead | A suspect that said that it waited for one was believed. So was any gate with over a third of its site dead. | `GateNeeds` works out from the journals whether the table in the guarantees needs that server. |
| `lacksRescueGroup` | Every list of members that was ever proposed counted. | Only the lists in force count. |
| The alarm "No room" | For good, on a disk that was once full. | Until the cluster next settles. |

`NarrowExcusesTest` breaks the gate and the clock in ways that the operator used to cover up.

`lacksSureVoters` and `acceptDamage` stay, since each is as narrow as its known issue. So does `leftUntoldWithAClone`: it covers only changes that no client has seen, and the guarantees promise nothing about those.

**What then failed.** Only `DatesAreRight`, in 5 of the first 3,000 seeds. Each had a [pause that no clock shows](bugs/write-after-a-hidden-pause-is-dated-early.md).

**Wrong guesses.**

- Without the excuse for lost voters, 22 of 300 seeds failed. A revert of every server takes changes that all had held, and only that excuse had covered it.
- A write's date was first compared with the moment at which it reached a journal. A conditional write is dated when the owner takes it, which can be seconds before.
- 500 ms is too strict for a seed. In 5000696 a server started in a cut with a clock 0.6 s slow, and went by it, since clocks within a second agree.
- One wrong clock can be most of the voters'. In 5007298 a removal left a single voter, whose clock was fast.
- A reverted server may wait for a dead one of another site that has since taken other witnesses, as in 5006039. It drops such a ward only some time later.
