# The figures of 0.8.0

Measured by a model, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. Its host had other tenants.
0.7.0 (0f2e2250) and the new build were timed in turn, three times each, with no untimed run first. Each cell gives every run, in order. No answer was wrong in the runs that ended.

## A revert, and serving

The new build is commit a2006472 with two small changes to when a fetch of layers counts as slow, which [another fix](bugs/a-busy-relay-makes-a-heal-fetch-twice.md) has replaced. Both builds had their start-up caches.

    ratchet bench revert --entries 200000 --writes 1000 --seconds 10 --warm-up 10 --cpus 0-5/6-11/12-17

Three servers have six cores each, and take about 6,700 sign-ins a second. The percentiles have the revert in them.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| From a revert to a saved write, s | 1.12, 0.97, 1.09 | **3.71, 3.81, 3.88** |
| Sign-in p99, ms | 22, 24, 28 | 23, 18, 32 |
| The same in the worst 5 s | 31, 27, 36 | 31, 26, 91 |
| Write median, ms | 5.4, 3.8, 4.6 | 4.2, 3.3, 3.5 |
| Write p99, ms | 44, 25, 32 | 28, 28, 37 |
| Failed sign-ins | 0, 0, 0 | 0, 0, 0 |
| Writes that failed, or whose outcome was unknown | 21, 13, 8 | 9, 20, 20 |

**A small revert takes 2.7 s longer.** That is about the stated cost of [a port that stays shut until the server is warm](a-warm-port.md), whose conditions this load meets. We did not time it without that rule.

    bench/mate-faults --release BUILD --cpus 0-3/4-7/8-11/12-15/16-19 --load-cpus 20-31 --warm-up 25 --faults none,pause150@2,starve5000@2 --window 7

Five servers have four cores each, and take 3,000 writes a second. The figures are of the healthy servers' clients, over 7 s. No request failed.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| No fault: sign-in p99, ms | 9.3, 5.7, 5.8 | 5.8, 6.5, 4.9 |
| No fault: write p99, ms | 37, 14, 14 | 14, 14, 13 |
| A mate pauses for 150 ms: sign-in p99 | 7.1, 6.5, 5.3 | 5.4, 6.0, 5.2 |
| The same: write p99 | 52, 72, 56 | 14, 15, 12 |
| A mate is starved for 5 s: sign-in p99 | 12.8, 12.7, 6.9 | 11.9, 8.5, 8.0 |
| The same: write p99 | 140, 138, 89 | 24, 17, 17 |
| A server's cores, with no fault | 1.79, 1.74, 1.70 | 1.65, 1.62, 1.50 |

Not timed: a revert with a large backlog, and the peak rate of writes.

## A site of 23 heals

The new build is commit 28bb17a7. Neither had start-up caches.

    testing/rig/run heal --checkout CHECKOUT --work DIR --entries 4000000 --backlog 10000000 --mates 22 \
      --link 200mbit --round-trip-ms 40 --writes 215 --source-writes 1000 --reads 2300 --quiet 0 --runs 1 \
      --settle 15 --load-seconds 40 --no-scan --java-opts='-Xmx1500m -XX:ActiveProcessorCount=4' \
      --cpus 0-22/23-28/23-28/29-31/0-22

The 23 servers share 23 cores, so they are far shorter of processor time than real ones. The line has a fifth of the usual rate, and the backlog a quarter of the size.
Each build generates its own backlog. 0.7.0's changes are smaller, but it merges them less, so its offers were no smaller.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| The last server shows the backlog, s | 30.0, 30.7, 27.6 | **44.3, 45.0**, 18.9 |
| It also shows what was written meanwhile, s | 31.9, 32.0, 30.5 | **46.1, 45.8**, 21.2 |
| One offer, MiB | 382, 393, 393 | 393, 315, 260 |
| What crossed the line, MB | 404, 416, 416 | **840, 814**, 280 |
| Sign-in p99 of the median second, ms | 1,098, 1,065, 1,008 | 144, 170, 4,145 |
| Failed sign-ins | 0, 300, 171 | 0, 0, 50 |
| Failed writes | 795, 903, 889 | 0, 63, 522 |

**Two of the three new runs were half as slow again as 0.7.0,** because [the backlog crossed twice](bugs/a-busy-relay-makes-a-heal-fetch-twice.md). That has since been fixed, and these runs were not repeated. None stalled.
The clients' rows cover the 40 s after the cut ended. The worst waits came after the mount, in both builds, and the first two new runs had seen little or nothing of that time. So those rows show no gain.

With the two changes, one run took 19.2 s, was current after 21.3, and carried 284 MB. No server lagged in it, so it does not show that they help.
Another was ended by our own time limit of 340 s for all its steps, and has no result. Both had start-up caches.

## A heal beside a busy relay

This compares commit b64b6800 with the same and [the fix](bugs/a-busy-relay-makes-a-heal-fetch-twice.md), without start-up caches. 0.7.0 was not run.

    testing/rig/run heal --checkout CHECKOUT --work DIR --entries 1000000 --backlog 2000000 --mates 22 --sick \
      --link 50mbit --round-trip-ms 40 --writes 215 --source-writes 500 --reads 1200 --quiet 0 --runs 1 \
      --settle 10 --load-seconds 60 --no-scan --java-opts='-Xmx1500m -XX:ActiveProcessorCount=4' \
      --cpus 0-22/23-28/23-28/29-31/0-22

The rig was altered: one mate stood still for 40 ms of every 100, none was killed, and a run ended with the heal. So no answer was checked.
The host was overloaded during the first three of six runs, and our limit of 210 s for all steps ended them. One had not reached its heal, and is left out. A server lagged in all the others but the first with the fix.

| | Before | With the fix |
|---|---|---|
| The last server shows the backlog, s | cut off after about 60, 36.4 | cut off after about 40, 45.4, 32.9 |
| Fetches begun over the WAN | 2 or more, 1 | 1, 1, 1 |
| Fetches begun by the 23 | 200, 48 | 23, 23, 31 |
| Sources left | 18, 1 | 0, 0, 1 |
| One offer, MiB | 82 and 102, 55 | 75, 63, 55 |
| What crossed the line, MB | unknown, 63 | unknown, 77, 63 |

**The chain holds better, but no gain in time is shown.** The line needs only 10 to 12 s for those bytes. We did not find out where the rest went.

## A heal beside a slow and a killed server

    testing/rig/run heal --work DIR --entries 200000 --backlog 1000000 --mates 5 --sick --link 16mbit --round-trip-ms 40 \
      --writes 50 --source-writes 500 --reads 300 --quiet 0 --settle 15 --load-seconds 50

This ran on another machine, where nine servers and their clients shared five cores with other work. One mate stood still for half of the time, and another was killed during the fetch and started again.
Commit 28bb17a7, with a tidied `LayerFetch`, took 66 and 117 s, and carried 109 and 216 MB for offers of 29 to 48 MiB. With the first of the two changes, one run took 71 s and carried 69 MB. 0.7.0 was not run.
After each of the three, the rig found every promise kept, and `verify` found all entries identical on all nine servers.
