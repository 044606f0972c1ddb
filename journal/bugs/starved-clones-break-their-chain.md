# Clones on a starved host break their chain

**Found by** a model, which started thirty real clones with a backlog of 40 MB on eight cores, on a machine with a load of about 200.

**How it showed.** From 6 to 13 sound clones said that they stored their files too slowly, and those behind them changed their source. All opened. The load varied, and no run below had a start-up cache.

| Build | Fetches begun | Median time at the gate | Longest |
|---|---|---|---|
| 0.7.0 | 32, 31 | 16, 14 s | 22, 17 s |
| With [the rule for holders](../holders-that-lag.md) | 56, 37, 71 | 30, 18, 27 s | 33, 23, 31 s |

**Cause.** `FetchPace` compares a fetch with a fixed rate, and counts a wait for the processor as the server's own fault. So it does not see that its peers are as slow. We did not prove that the broken chains explain all of the extra time.

**Fix.** None yet. Excusing every server whose turns stall would also excuse a slow disk on a busy host.

**Test.** None yet. `ratchet bench clones` on a few loaded cores should show it.
