# The final check of 0.7.0

A model that had written none of the code recorded clients on commit `8febefa5` while real servers failed, and held the record against the promises. The product changed once more after that, [for a find of this check](bugs/paused-read-only-server-turns-its-time-back.md).
No acknowledged write was lost, no ID was repeated, and all servers converged.

| Runs | Successful requests | Faults |
|---|---|---|
| Four with registers, sets, counters and pipelines | 87,987 | 74 pauses, 8 kills, 24 power cuts, 28 cuts, 10 reverts, 9 reverts of a site, 3 clones, 4 emptied disks |
| Three with feeds, polls, codes, lockouts and layers | 32,273 | 21 pauses, 11 kills, 18 cuts, 11 reverts, 3 reverts of a site, a clone, wrong clocks, a full disk |
| An upgrade from 0.6.0, server by server | 30,811 | 7 stops, 3 kills, 4 reverts |

Each run had a read-only server. The machine was overloaded, so rates were low and no limit on time was judged, except converging. Another 27 checks by hand covered roles, read rules, backups, `undo`, `recover`, repairs and the secret.

## What went wrong

- A paused read-only server turned its time back. That is fixed.
- [SIGTERM cut off writes at a read-only server](bugs/sigterm-cuts-off-a-write-at-a-read-only-server.md), and [a typo overtook a sign-in](bugs/typo-that-overtakes-a-sign-in-locks-the-account.md). The first has since been fixed.
- Once, a read-only server that had just been reverted took a right password 1.6 s after the guess that should have locked the account. That was probably lag, and 82 more tries were right.
- Two swaps of one value both succeeded four times in a cut of 20 s, which is a known issue.

## Two later records

More fixes followed, and two more models that had written none of the code repeated the check.

| Commit | Runs | Requests | Faults |
|---|---|---|---|
| `37e5c204` | 6, and 3 with feeds and polls | 305,531, and 52,408 records | 384 pauses, 25 kills or stops, 9 power cuts, 37 cuts, 25 reverts, 5 reverts of a site, 6 clones, 3 emptied disks |
| `02d4ded7` and `83f07a88` | 7, of which 3 began on 0.6.0 | About 209,000 | 108 pauses, 33 kills or stops, 3 power cuts, 53 cuts, 18 reverts, 5 reverts of a site, 5 clones, 2 emptied disks |

No ID was repeated. The first lost no write. The second found [one that a conditional write overwrote](bugs/conditional-write-beats-a-plain-write-that-waited.md), which is open. One of its upgrades ended early, since it left a read-only server on 0.6.0.
Before format 5, two swaps of one value both succeeded eleven times, as they can in 0.6.0. One of the first set's runs had `when-cut-off = refuse`. Neither judged limits on time. Small fixes of `undo`, of a read-only server's clock and of the history's keepers came after both.

## Not checked

Scale, SASL and TLS, imports, `follow`, client recipes, whole restores, `fork`, `maintain`, the console, memory snapshots, real token sources, and most limits on sizes.

## Fresh seeds

| Commit | Seeds | Failures |
|---|---|---|
| `0b5b9813` | 45,000 from 70900000 | 4 of a repair's mount, and 5 of a checker that asked too much. Both causes are fixed. 1 of a disk from before a `reopen`, and 1 of an unseen revert in a split site. |
| `bbdaed22`, with [narrower excuses](what-the-checks-excuse.md) | 60,000 from 71000000 | 3 stuck after a `reopen`: 71010764, 71024468 and 71048865. The first two show a disk from before it. 71031850 is stuck after the image of a removed server, and 71050018 converges late. |
| `8e2e1a1f`, with the same core and simulator | 20,000 from 71100000 | 71108231 is stuck after a `reopen`. In 71115511 a server that starts takes the time from one whose pause no clock showed. |
| The fixes of 71031850 and of [a dropped server](bugs/restarted-server-that-misses-two-of-six-stays-busy.md) | 10,000 from 72000000 | 72006948 is stuck on a disk from before a `reopen`, with or without them. In 72004785 a server stops showing an undelete that only an expired clone holds. `ReadsMoveForward` excuses that, and `ServersReidentify` does not. |
| `bb83c8b1`, with the same core | 35,000 from 72100000 | In 72116328 a server takes the time from one whose pause no clock showed. 72128177 is an unseen revert in a split site. 72134900 is stuck after a `reopen`: the others keep failing to copy a server that waits at its gate. All three also fail on `37e5c204`. |

A model traced them all again for 0.8.0.

| Seeds | Outcome |
|---|---|
| The seven that are stuck after a `reopen`, with 73106746 | Each ends with a disk from the history that was given up. That is [fixed](reopened-histories.md). |
| 71115511 and 72116328 | [No rule can tell](bugs/write-after-a-hidden-pause-is-dated-early.md) them from a wrong clock, so they stay open. |
| 72004785 | The checker asked too much. No client had seen that undelete, and a gate rightly skips an expired clone. Both checkers now share that excuse. |
| 72128177 | A voter of the split site was reverted unseen, and forgot a new set of voters. That is [the stated limit](unseen-revert-and-rescues.md#a-server-of-the-site-itself-no-fix), of which the checker knew only the lists of members. It now also excuses a site that changes its members while one of them lacks a set of voters that it had synced. |

The last two pass on 0.7.0 with the new checkers. 71031850 [has since been fixed](bugs/two-servers-without-the-time-wait-for-a-mount.md), and 71050018 [traced](bugs/stalling-disks-keep-changing-the-lists.md).
