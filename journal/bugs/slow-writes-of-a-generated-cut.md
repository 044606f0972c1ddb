# Writes seemed to have become slow during a cut

**Found by** a model, in `bench cut-off --generate`. It is no regression.

**How it showed.** Write p99 before the heal was 5 to 8 s in two runs of three, and 92 ms in one run of 0.7.0.

**Cause.** To generate the backlog, the trial restarts one site during the cut. A restart drops a server's numbers, and new ones need most voters. Which of the two sites has two of the three voters depends on the order in which the lab's servers first meet.
If it is the other site, each add gets unavailable (52) until the heal. The load tries it again, and its 16 sessions fill up with such adds, so every write queues behind them. The report's line `no ID pool could be claimed` tells such a run.

| On three cores | Voters in the restarted site | Adds refused | Write p99 before the heal |
|---|---|---|---|
| 0.8.0 | 2 | No | 0.14 s, 0.28 s and 0.70 s, beside other work |
| 0.8.0 | 1 | Yes | 9.2 s |
| 0.7.0 | 1 | Yes | 10.9 s, 11.5 s and 12.5 s |
| 0.7.0 | 2 | No | 11.2 s, in one run whose cores a build and a test used too. It says nothing. |

That a restarted server has no numbers during a cut is a [known issue](../../docs/known-issues.md) of its own. The trial is unchanged.
