# What a mount's survey costs

## The problem

In a heal of 43M changes, each of 23 servers spent 18 to 40 s of processor time in `MountSurvey`, and the site waited for the last. The line needs 14 to 18 s.
The survey already ran as the files arrived. It kept up with 62 MB/s, and would have been the limit at 125.

A store alone, with 4M entries and 29 levels of its own, showed one cause. Each incoming name was looked up in every level of the receiver. One filter in 40 errs, and each error decodes a page.
So the cost was the names times the levels. Our earlier measurements had a receiver at rest, which has no levels.

## Options

| Option | Verdict |
|---|---|
| **Read the receiver's small levels once, into the filter that already finds repeats among the incoming names** | Chosen. A name that is new to that filter needs only the base. |
| Read all of its levels | Not built. A replay in bulk makes hundreds of small mounts, and each would read all before it. A layer with over half of the mount's bytes is still asked name by name. |
| Survey once for the site | Not built. Servers differ by what each has applied, folded and purged, and the site would wait for one server's check and a message. |
| Take the source's conflicts, and check only the receiver's own changes | Not built. It spares the base's lookups too. But it needs the receiver's changes since the cut, of which some are folded or were mounted, and a second way for when it cannot list them. |
| Skip a run of names if one seek shows that the base has none between them | Not built. It would gain only while new names sort apart from all old ones, as the benchmark's do until their first fold. |

## Measured

Four cores of a busy machine, cold code, and all files present at the start. The processor time is the whole process's, with its compilers.

| Receiver with 29 levels | Before: wall, processor | After |
|---|---|---|
| 4M changes in 34 layers | 1.5 s, 5.8 s | Not run |
| 16M changes in 76 layers, two runs | 4.1 and 5.1 s, 16.2 and 20.2 s | 1.5 and 1.8 s, 6.0 and 6.9 s |

With one level, 6.4M changes take 3.6 s of processor time in 52 layers, and 2.3 to 2.5 s in 7 merged ones, which have lost the names of deleted entries. The commit takes 0.02 to 0.06 s at each size.

**What is left is the base.** Its lookups are now nearly half of the survey, at under a microsecond a name. With 40M entries on separate machines they took 13 of 24 s, and this change does not touch them.
So we expect about 17 s of one core there for unmerged layers, and half of that for merged ones, beside the copy. That was not measured.

## The changes made meanwhile

A serving site replays up to 100,000 changes, and fetches layers for more. At 3,000 writes a second, a heal of under 33 s therefore needs no second mount. We left that rule alone.

| After the first mount | Where | Takes | Write p99 |
|---|---|---|---|
| A replay of 48,000 changes | The simulator, applying 30,000 a second | 1.7 s | 279 ms, and none failed |
| Of 90,000 | The same | 3.2 s | 264 ms, and none failed |
| A second mount of 119,000 | 23 machines, before these changes | 7.3 s | Seconds |

In a scaled-down simulation a second mount was quicker than a replay, and writes did not notice it, so we nearly made it the rule. But the simulator's mount costs what it is told to.
The real one waits for the slowest server of the site, which has just lost its cache.
