# Serving beside 0.5.0, on a machine that ran nothing else

Work on serving was done on a host with a load of over 100, where no tail can be seen. So each step was also run in turns with 0.5.0 on a quiet machine of 32 virtual cores.
Two labs of three servers ran side by side there, with 1M entries and four cores for the clients. Each cell has the three runs in order.

| | 0.5.0 | `cc638ca5` | 0.5.0 again | `3901e0b4` |
|---|---|---|---|---|
| Searches a second, thousands | 119, 193, 157 | 168, 152, 157 | 162, 160, 158 | 117, 154, 160 |
| Sign-ins a second, thousands | 50, 63, 71 | 55, 51, 54 | 64, 49, 56 | 41, 55, 47 |
| Sign-in p99 of a reverted server in the storm, ms | 1,253, 840, 774 | 1,442, 1,245, 2,392 | 1,802, 713, 1,401 | 2,425, 1,769, 1,548 |
| The same after 10 s at the gate | | | 954, 705, 831 | 541, 498, 586 |
| That revert until a saved write, s | 1.14, 1.03, 0.81 | 1.31, 1.55, 1.24 | 1.11, 0.85, 0.95 | 1.09, 1.18, 1.17 |
| Sign-in p99 in the worst 5 s of a failover, ms | 162, 96, 178 | 148, 118, 127 | 193, 103, 100 | 119, 108, 154 |
| Lookup p99 with a small cache, ms | 6.5, 3.3, 3.4 | 5.3, 4.4, 8.3 | | |

The host took time from the first run of the first column, and from all three of the last.

- **The new release was no faster in any row but the long gate.** A sign-in costs about 12% more, [mostly for its audit line](audit-before-answer.md).
- The storm was worse, which the busy host had hidden. [Two causes](warm-up.md) were then fixed. That did not settle it: `ae3dd4d0` had 1,835, 578 and 4,489 ms against 1,909, 684 and 1,303, while the host took time from every run.
- Argon2id's vectors showed no gain on that machine: 88, 77 and 98 sign-ins a second against 82, 97 and 84. The next machine of that kind had no AVX-512. On one that has it, two alternating runs gave 240 and 197 against 81 and 80.
- With 1,024 writers, `6f8aba8f` saved 23,900, 38,200 and 39,000 writes a second, and 0.5.0 27,800, 32,500 and 47,200. The host took time from the first run of each, and from 0.5.0's second.
- Thirty clones joined one site on those 32 cores, under 1,500 writes and 5,000 reads a second. In that one run of `ae3dd4d0` no request failed, and the last clone saved a write after 8.4 s. But requests took up to 5 s meanwhile.
