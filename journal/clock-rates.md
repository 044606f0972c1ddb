# Clocks that run at other rates

To set a wall clock right, a time service runs it fast or slow, and Linux does the same to the uptime. The kernel allows about 10%, and chrony uses up to 8.3%.

## Leases

A holder may be 10% slow while its grantor is 10% fast. So a hold must be 11/9 of its lease, with a millisecond for rounding on each side (`Timing.longestElsewhere`).

| Option | Verdict |
|---|---|
| A hold of 150 ms for a lease of 120 | No. Writes would wait longer for a dead server, and a grantor of 0.6.0 would still hold for 125. |
| **A lease of 100 ms for a hold of 125** | Built. A holder cuts a longer grant to that, so it is safe beside 0.6.0 too. A renewal has 20 ms less to arrive in. |

For the owner we first shortened the lease to 1.79 s. The story that shows the need for a successor's wait then passed without that wait. So the lease stays, and the wait goes from 2.2 s to 2.45.

## The cluster's time in a cut

| Option | Verdict |
|---|---|
| The median of the times that a site's servers hold | Not enough. Of two servers, neither can tell which is wrong. |
| The raw clock, which nothing slews, for every timer | Not built. Java has no call for it, and each request reads the time. |
| **Subtract what was slewed** | Built. Once a turn, `Slew` compares the uptime with the raw clock. Other threads read the result. The 5 s before a site saves alone leave it out too. |

The raw clock has the oscillator's own error, which a time service would have corrected. So the median is built as well: three or more servers that differ by under a second all take it.
A larger difference is taken for a hidden pause, and the later time wins as before.

**What is left.** In a cut-off site of two, the faster oscillator sets the time. A faulty one also moves its site once, while readings from before the cut still count: by 0.7 s in the simulator, at an error of 10%.

One episode in four of each random seed now slews the clocks by 10% either way.
