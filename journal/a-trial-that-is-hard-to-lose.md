# Making a trial cheap, and hard to lose

## Problem

Two trials on many machines lost their recordings, so the five promises have never been checked at full size. In the last one `snapshot` [had rotted](bugs/trial-snapshots-lacked-their-run.md), and thirty snapshots were copied to their machines by hand.
`verify` of 31 servers needed over half an hour, at 21,000 entries a second, and `check` took 19 minutes. At 320 servers, each minute costs about 22 core-hours.

## Records

Recordings lay in each machine's work folder, and only the reports in the folder that was copied away. Every step also sent all earlier records to the reporter again.

Now a step has one folder, in the place that is copied away, and `check` reads from there. A machine sends only that folder and the new end of its logs, and keeps its own share.
The reporter packs the small files into one archive, since 320 machines make over a thousand of them for each step.

## Clones

| Option | Verdict |
|---|---|
| A clone starts beside its source, as before | Deleted. Thirty clones then need thirty sources, and take their cores. The brief has one image. |
| Each machine fetches the image from the source | Not built. Thirty times 10 GB over 1 Gbit/s is 40 minutes. |
| Each machine that has it feeds another | Not built. Five rounds are 7 minutes. |
| **A chain, in which each passes on what it receives** | Chosen. It should take little more than one copy, which is 80 s. It has run only on loopback. |

A failure breaks the chain behind it, and the step is run again. An image is in its place only once it is whole.

## `verify`

We first thought of keeping a digest for each range, and comparing those as a tree. That was not built. A trial compares just after a heal of 43M changes and thirty clones, when nearly every range is out of date, so the scan would only move elsewhere.
A kept digest also says what a server once held, and `verify` has twice been extended to see [what it answers from now](comparing-under-load.md#what-clients-are-shown).

The waste was elsewhere. Under load some entry of nearly every slice differs, so every server read each slice a second time to list its hashes, on one thread, and the first server did so before the others began. A server whose slice had ended at another ID read it a third time.

| Option | Verdict |
|---|---|
| Buckets of neighbouring IDs, so that a second look reads only a few | Not built. It needs no state, but changes the requests, and both releases must be able to compare a half-upgraded cluster. |
| **A server keeps the hashes of its last three slices** | Chosen. That is 2 MB each, and no request changes. |

Two servers on four cores each took 1,500 writes and 1,250 reads a second. Both releases sample the indexes alike.

| | 0.7.0 | Each entry read once |
|---|---|---|
| 1M entries, three alternating runs on a quiet host, in s | 21.3, 28.0, 24.1 | 9.7, 11.3, 6.7 |
| The servers' write p50 in the worst 5 s of those, in ms | 4.5, 4.1, 5.0 | 7.2, 8.0, 5.2 |
| 2M entries, one run on cores that other work shared, in s | 110 | 23 |

In the first row the load ended after about 24 s, which helps 0.7.0. The median is 103,000 entries a second, or six and a half minutes for 40M, against a target of five. The profile is now flat. Two fifths are the checks of the cache and the names, a sixth the substring lists, and a tenth the records themselves.
All servers went from slice to slice together, until [they came to scan ahead](comparing-over-layers.md).

## `check`

It read the directory whole from each of two servers, on four threads each. Those two were the limit. Now half of the servers share each read, unit by unit, on as many threads as the reporter has cores.
Each entry is still read from two servers, and `compare` has shown that all are equal. The reporter must take in about 70 GB, so its link is the next limit. This was not timed at any size that matters.

The rehearsal sets one password back to its first version, and the check must find it. Our first try planted that in a fixed account, and the step failed without showing why. The account may never have had another version, so the rehearsal now picks one that has.
