# What the fixes of 0.8.0 cost in speed

0.8.0 adds a table of rival writes and new messages between servers. Did the ordinary path become slower? These runs show no slowdown, but they are too noisy to rule out a small one.

0.7.0 (`0f2e2250`) and commit `9dd8c44f` were timed in turn, three times each, with their start-up caches and no untimed run first. The virtual machine had 32 AMD EPYC cores and 128 GiB, and ran nothing else. Its host had other tenants.

    ./ratchet bench revert --entries 200000 --writes 1000 --seconds 15 --warm-up 10 --cpus 0-5/6-11/12-17

Three servers have six cores each. The load came to about 61,500 lookups, 6,700 sign-ins and 1,000 writes a second, and the reverted server was about 15,000 changes behind. Percentiles cover the whole measured load of 27 or 28 s, with the revert in it.

| | 0.7.0 | With the fixes |
|---|---|---|
| From a revert to a saved write, s | 1.33, 1.45, 1.06 | 1.09, 1.18, 1.22 |
| Sign-in p50, ms | 3.10, 1.66, 1.08 | 1.18, 1.46, 1.06 |
| Sign-in p99, ms | 30, 1,819, 8 | 20, 23, 20 |
| Write p50, ms | 14.0, 8.8, 5.5 | 6.1, 8.2, 5.4 |
| Write p99, ms | 67, 67, 33 | 45, 42, 33 |
| Writes whose outcome was unknown | 22, 19, 23 | 24, 9, 14 |
| Processor time of a run, s | 810, 801, 763 | 761, 783, 754 |
| The cores waited for the host, s | 54, 48, 3 | 11, 32, 10 |

All five promises held in all six runs. No answer was wrong, no sign-in or lookup failed, and no write was saved alone.

The lower medians are no gain to claim, since the host kept the cores waiting far longer in the first two old runs. The fairest comparison is the quiet third old run with the first and third new ones.
There, both p50s and the processor time are about the same. The new runs took 0.03 and 0.16 s longer to a saved write, and their sign-in p99 was 20 ms against 8. One quiet run cannot tell a cost from chance: 0.7.0's own code gave 18 to 53 ms [on a quiet host](cost-of-the-fixes-of-0.7.0.md#with-the-last-fixes), shortly before its release.

In the second old run, sign-ins and lookups waited up to 2 s for a free session, while writes did not. We have not traced why.

Not timed: the revert at 40M entries, several sites, and a load made to collide on the same entries.
