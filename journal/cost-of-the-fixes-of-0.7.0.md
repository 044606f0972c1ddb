# What the fixes of 0.7.0 cost in speed

0.6.0 and commit `57e30c54` were timed in turn, three times each, on a machine of 32 cores that ran nothing else:

    ./ratchet bench revert --entries 200000 --writes 1000 --seconds 15 --warm-up 10 --cpus 0-5/6-11/12-17

| | 0.6.0 | With the fixes |
|---|---|---|
| From a revert to a saved write, s | 1.19, 1.10, 1.26 | 1.43, 1.27, 1.11 |
| Sign-in p99, ms | 42, 47, 23 | 16, 19, 20 |
| Write p99, ms | 59, 49, 39 | 38, 41, 45 |
| Processor time of a run, s | 766, 768, 755 | 784, 780, 767 |

Every promise held in all six runs, and no sign-in failed. The fixes cost about 2% of processor time. The median time to a saved write is 0.08 s longer, which is less than the runs differ among themselves.
The lower sign-in times are no gain to claim: the host kept the machine's cores waiting for 57 to 76 s in the old runs, and for 4 to 57 s in the new ones.

The revert at 40M entries has not been timed again.
