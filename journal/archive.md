# The archive

## The problem

A model that tried 0.7.0 as a hospital would restored the whole directory from a backup. Two people who had left since then could sign in again, and the history was gone.
A journal has six hours of changes, but it lies on the disks that such a disaster takes. So something outside must hold every saved change, and a restore must be able to stop at any time.

Unless a figure is given, the losing options below were weighed and not built.

## What the archive is

| Option | Verdict |
|---|---|
| A server that takes no clients | No. It would enter rosters, roll calls and trims, so its absence would cost the cluster something. Its journal is trimmed, and has mounts. |
| A read-only server that keeps its stream | No. That stream has no secrets and no authors, and takes layers for a backlog. A layer has only the last values, so it cannot be cut by time. |
| A client of the change feed | No. It gets entries without stamps, and cannot be applied to a backup. |
| **A reader of journals, over the admin port** | Chosen. The server remembers nothing of it. It reads a journal by the same `Stretch` as the read-only servers' source, and a backup by the usual route. |

Like a read-only server it knows each origin's last change, so it can go on at any server. It takes only what a whole site shows. So a revert of its source leaves it with nothing that the cluster lacks.

Each journal has causes before effects, and so has any merge of journals that takes each change where it first comes. That lets several threads fill one archive without agreeing on anything.
One server is enough while its wave reaches every site. Otherwise each site has a reader, since a dead line costs 5 s for each server that is tried, and one thread would fall behind on the side that works.

## Mounts

After a heal or a revert, a source's journal may have one mount in place of a backlog.

| Option | Verdict |
|---|---|
| Keep the layers | No. They have no authors, no old values and no times, so no moment within them could be restored. |
| **Fetch the changes from a server that has them** | Chosen. Each change is in its own origin's journal, behind nothing but its causes. So the first change that the archive lacks can always be read there, even if both sides of a heal have mounted the other's. |

If that server is gone, or has trimmed the change or got it back as a layer, there is a gap. After 10 s the archive takes a new backup and goes on.
The missing changes have unknown dates, so the gap reaches back to the last time at which it had every site's writes.

The first plan also began anew when only one site was blocked. But in a long cut each side's backup lacks what the other has trimmed, and it would have swung between them. It now stays with the side that it can read, and says that it is behind.

## Cutting by time

A write is dated between its beginning and its saving, so "dated before T" is nearly the rule. But clocks may differ by 20 ms, and a change crosses a site in one. An effect can then be dated before its cause.

| Option | Verdict |
|---|---|
| Stop at the first change that is too late | No. It drops all of a cut-off site's writes, which come later in the archive. |
| Drop whatever follows an excluded change, and is dated within the clocks' error of it | No. It drops saved writes that depend on nothing, and that error has no firm bound. |
| Tell from USNs, which count what a server had | No. A cause has a lower USN, but in a cut both sides count on, and so do changes that are no causes. |
| Never date a write before those that its server has seen | No. One wrong clock would move every later version and every history's times. |
| **A write says how far the latest date that its server had seen lies ahead of its own** | Chosen. It is one number in the provenance, absent unless clocks differ, and nothing merges by it. |

A write counts by its date plus that lead. The sum never falls along a chain of causes, so the cut is closed under them. Once an origin's write is left out, so is all that follows it from that origin.
A server learns dates only from changes that it journals one by one. So the argument assumes that a restart or a mount takes longer than the clocks differ.

How the restore uses those dates, and what it does after a wrong clock, is in [a moment from its changes](a-moment-from-its-changes.md).

T itself is left out. So the time that the history shows for a bad change is the one to give.

## Knowing that a moment is whole

Each piece notes up to when the archive has one site's writes, and every site's. A moment is exact once the second has passed it. With only the first, a site was out of reach. The restore then warns and goes on, since that is the usual state after a disaster in a cut.

## Files

The archive's machine cannot read what it has encrypted, yet must go on after a crash. So each piece has a plain head, with heads, times, claimed pools and checksums. Each head has the checksum of the one before. Without that, a copy on write-once storage could mix pieces from before and after the archive's own revert.

Files are never appended to, so there is one a second. Six hundred are joined by plain concatenation, which needs no key. An empty file names the last piece, or a lost last file would pass for an earlier end.

A backup has its journal's unsaved end. It counts only once the same run has confirmed that all of that is saved. It also has a keeper's history: rebuilding that from the pieces would lose all that is older than the archive.

## IDs

The restore claims every pool that any piece names, in the restored journal, before the epoch begins. Passing them as a host's note would have been less code, but that note is dropped when it is too large.
The usual skip of 32,768 pools then begins after the archive's end, and so also covers claims that it never saw.

## Speed

All figures are from 1M entries (a backup of 300 MB) and 1M changes of the shift's mix (80 MB), with two servers and the commands on four cores that other work shared.

The archive, on one core, fetched that backlog in 10.9 and 16.1 s, for 3.2 and 3.8 s of processor time with its start. A shift's 3,000 writes a second are a twentieth of that rate.

| Seconds, three alternating runs each | The command | Until both servers serve |
|---|---|---|
| The backup alone, beside the first way | 1.3, 1.5, 1.6 | 4.8, 5.2, 5.6 |
| The changes are only added to the journal | 2.0, 2.1, 2.3 | 20.7, 23.5, 23.8 |
| The backup alone, beside the second way | 1.1, 1.2, 1.2 | 4.4, 4.4, 4.9 |
| **The command applies them, by the store's way for backlogs** | 11.4, 9.7, 11.0 | 18.0, 15.7, 16.0 |

We had hoped for twice the backup's time. The first way looks like that only by the command's own time, since each server then replays the changes. But restoring a backup is a copy, and no replay comes near it: a byte of changes costs about ten of a backup.
So the archive takes an extra backup once the changes reach a tenth of the last one's size, which by these rates keeps a recent moment within twice. Keeping them all would multiply the folder's growth by ten, so only the newest stay, and an older moment takes longer. Nothing was measured at 10M entries.

### A profile, and the floor

The same sizes, on three cores of a busy host, with no start-up caches. The command took 30 s of processor time: 18 s to build layers, 8.5 s in the compilers, and 1.5 s to unpack and check.
No method had over 5% of the Java samples. Of the building, half is the layers' codec with the merge that feeds it, a third is turning changes into rows and index keys, and a tenth is sorting.

Disk and memory would allow about a second. But twice the backup's 1.2 s leaves three cores 3.6 µs for a change, compiling included, and [a warm replay](replay-into-layers.md) needs 12. So the command alone cannot meet the target with this store. Only the compilers' share was cheap to cut.

| Three alternating runs | The command, s | Its processor time, s |
|---|---|---|
| The backup alone | 1.2, 1.0, 1.2 | 1.4, 1.1, 1.4 |
| The archive, before | 9.8, 13.1, 11.5 | 24.8, 34.9, 30.0 |
| With less inlining | 8.9, 9.7, 9.8 | 21.9, 23.9, 24.8 |
| **With compact headers and huge pages too** | 9.7, 8.2, 9.4 | 24.9, 21.0, 24.3 |

In one run each, against 12.1 s, the quick compiler alone took 11.1 s, and the parallel collector 14.8 s.

| Until two servers on those cores serve, three alternating runs | Seconds | Processor time, s |
|---|---|---|
| The backup alone | 6.9, 7.5, 7.3 | 16, 18, 17 |
| The archive, before | 18.3, 16.4, 17.2 | 48, 43, 45 |
| The archive, now | 14.1, 15.6, 15.6 | 37, 39, 40 |
| The same moment, with the extra backup that the archive had taken | 8.5, 9.0, 7.9 | 19, 20, 18 |

So it takes 2.1 times as long until servers serve, and the command alone 5 to 8 times. The servers' slow start without caches flatters the first figure. An export from the second server equalled the old cluster's in all 1,050,001 entries.

## What the first runs found

- **A removed site's writes were mixed in.** In a cut the archive had read both sides. It sent its heads only to a new source, so after one side's removal the other was never asked whether it lacked them. A source now gets the heads whenever another has given changes.
- **The model's seed 20 failed, and the test was wrong.** A past end of a membership shows until a server has saved it, and the restored server had not been given its chores.
