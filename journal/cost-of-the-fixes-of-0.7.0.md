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

## With nearly all fixes

The same command on 0.6.0 and commit `179b397a`, in turn. The host kept the cores waiting for under 5 s in each run.

| | 0.6.0 | With the fixes |
|---|---|---|
| From a revert to a saved write, s | 0.99, 1.24, 1.23 | 1.36, 1.26, 1.43 |
| Sign-in p99, ms | 11, 24, 12 | 20, 26, 24 |
| Write p99, ms | 28, 21, 24 | 33, 39, 29 |
| Processor time of a run, s | 749, 739, 756 | 754, 766, 745 |

No sign-in failed, and every saved write was kept. This time each new run was slower than each old one, both to a saved write and in write p99: by 0.14 s and by 8 ms at the median. The median sign-in p99 doubled, within the range of the old runs. We have not traced which fixes cost that.

## With the last fixes

The same on 0.6.0 and commit `120aa937`. The host kept the cores waiting for under 1 s in each run.

| | 0.6.0 | With the fixes |
|---|---|---|
| From a revert to a saved write, s | 0.93, 1.04, 0.99 | 1.10, 1.07, 1.06 |
| Sign-in p99, ms | 20, 27, 18 | 53, 18, 27 |
| Write p50, ms | 3.8, 3.9, 3.8 | 4.4, 4.3, 4.2 |
| Write p99, ms | 28, 22, 24 | 27, 30, 26 |
| Processor time of a run, s | 735, 741, 743 | 745, 755, 750 |

No sign-in failed. A comparison just before it, on `bb83c8b1`, gave 1.77, 1.87 and 1.63 s against 2.25, 2.86 and 1.09 s. In five of those six runs the host kept the cores waiting for 88 to 172 s.

The revert at 40M entries has not been timed again. Nor have conditional writes, which are now journaled twice.
