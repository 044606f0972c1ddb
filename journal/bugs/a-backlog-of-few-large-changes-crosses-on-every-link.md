# A backlog of a few large changes crosses the WAN on every link

**Found by.** A tester, with 600 photos of 100 KB behind a line of 20 Mbit/s.

**How it showed.** The second site pulled them over six or more links at once. The heal took 128 s, where one link needs 30.

**Cause.** A pull was a backlog only from 10,000 changes. Below that, each poll and each spare pull streamed all of it. Two more rules counted changes: a pull outside the tree waited only while the backlog got shorter every 3 s, and a WAN link moved after three seconds in which no head had moved. One change of 8 MB defeats both, and so do many small writes behind a few large ones.

**Fix.**

- The source reads ahead before it sends. More than one window (512 KB) for another site, or 2 MB for a mate, is a backlog. One large change by itself is not.
- With each refusal the source says whether the first change that it withheld last time has arrived since, and how long the next may take at 1 Mbit/s. It uses a field of `Behind` that was 0 there, and only on links of format 7.
- A WAN link does not move to another far server while a backlog crosses it.
- A serving server tells its mates from which site it replays a backlog, with the new message `Replaying` of format 7, and they leave it to that server. Without this, real servers still carried 95 and 108 MB for 60: a detour had begun the pull, and the tree's link began it again 6 s later.

| Simulated backlog | Copies before | Now |
|---|---|---|
| 600 of 100 KB | 2.0 | Under 1.2 |
| The same under 100 small writes a second | 2.0 | Under 1.2 |
| 8 of 8 MB | 4.8 | Under 1.2 |

Real servers carried 61 MB for 60, and showed it after 25 s.

**What failed.** We first counted a single large change as a backlog. A conditional write then waited for a photo that its wave could neither pull nor pass over. We also bounded the unapplied tail in bytes, and took that out again: the write checks already drop their tail at 32 MB, and the bound kept a slow server from taking part in polls.

**Also changed.** A catch-up's unsynced blocks count by their unpacked size, since a backlog of large changes now comes packed.

**Why the simulator missed it.** Its connections do not share a line, so the tree finished before the spare pulls began. The test's line is slow enough for them.

**Test.** `LargeChangesTest.aBacklogOfFewChangesCrossesOnce`.
