# What the fixes of 0.5.0 cost in speed

Release 0.4.0 (`f2036d9`) and commit `8a0e04f` were run alternately, three times each, on an idle 32-core machine. Each run made a lab of three servers with 20,000 entries, with no start-up caches, and ran
`bench speed SEARCH SIGN_IN WRITES` for 6 s a case after 5 s of warm-up. The figures are thousands a second, in the order of the runs.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 152, 182, 192 | 173, 192, 195 |
| Sign-ins with `{SSHA}` | 94, 104, 108 | 96, 105, 106 |
| Writes | 29, 36, 44 | 20, 20, 20 |

Writes are slower by a third to a half. The three runs agree within 2%, and used less processor time than 0.4.0's, which points to a wait and not to more work. It was not traced, since the hospital needs 3,000.

The same comparison with commit `ff38241`, which has the later fixes too, showed no clear further cost.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 152, 182, 190 | 181, 174, 199 |
| Sign-ins with `{SSHA}` | 89, 99, 94 | 97, 97, 113 |
| Writes | 26, 39, 31 | 18, 20, 20 |

A third comparison, with commit `c069d87`, ran on a host that was busy with other work, and less so from run to run. It is too noisy to show a cost, or to rule out a small one.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 107, 128, 163 | 105, 105, 160 |
| Sign-ins with `{SSHA}` | 50, 65, 83 | 48, 55, 83 |
| Writes | 13, 18, 21 | 16, 18, 19 |
