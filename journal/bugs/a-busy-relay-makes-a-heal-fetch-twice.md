# A busy relay makes a heal fetch twice

**Found by** a model, [on the rig](../figures-of-0.8.0.md#a-site-of-23-heals). It is **open**, and new in 0.8.0. It costs time, and no answer was wrong.

**How it shows.** A site of 23 that was short of processor time healed over 200 Mbit/s in 44 and 45 s, where 0.7.0 took 28 to 31. Over twice the backlog's bytes crossed the line. In a run where no server lagged during the fetch, it took 19 s.

**Cause.** A server [leaves a source that lags](../holders-that-lag.md) once one second has brought under 16 MB. A fetch may be that slow as its chain forms, and on a line of under 128 Mbit/s it always is.
In both slow runs a server said that it was short of processor time, a fetch was left within half a second, and further fetches began over the WAN. Those share the line, so each looks slow too. A new source may have other files, and the fetch then begins from nothing.

On a slow line there is a second way in. `FetchPace` counts late turns as the server's own fault, so equally busy mates all lag. In the simulator all four of a starved site did.

**What was tried.** Two small changes, which passed the simulator's tests:

1. A server that serves does not count its late turns in `FetchPace`, since `TurnPace` judges those against its mates'. That ends the second way in. The rig's servers still left sources that lagged.
2. A source is left only after three slow seconds in a row. No run has shown its gain yet.

**Test.** None yet. `testing/rig/run heal --mates 22` showed it in two runs of three.
