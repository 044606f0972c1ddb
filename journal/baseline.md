# The baseline

**Commit `2bcc2fa`** is the first in which the demo passed. Later speed is measured against it, with today's `bench` as
the client for both: `bench/side-by-side DIR ratchet OLD_CHECKOUT/ratchet import warm speed`.

## The main job, on that commit

`ratchet demo --servers 4 --entries 100000 --writes 3000 --clones 30 --sessions 128 --warm-up 10 --seconds 10`, once,
with all 34 servers and the load on one 32-core machine that was also doing other work:

| | |
|---|---|
| Promises | All five kept: 173,388 saved writes, 52,246 IDs, 17,034 deletes, 34 identical replicas |
| Revert to a saved write, 34,000 changes behind | 3.4 s |
| 30 clones to a saved write, 76,000 changes behind | median 11.6 s, worst 12.9 s |
| Writes | 2,990 a second; 17 with an unknown outcome |
| Reads | **75,000 a second of the 201,000 offered.** The rest gave up after 15 s, 621,174 sign-ins among them |

`ratchet bench revert --entries 1000000 --seconds 60 --reads 100000`, once, three servers of 4 cores on an otherwise
idle machine:

| | |
|---|---|
| Revert to a saved write, 180,000 changes behind | 3.66 s, of which catching up took 2.5 s |
| Sign-in p99 in the worst 5 s | 6.5 s: the servers could not keep up with 100,000 reads a second |
| Write p99 in the worst 5 s | 66 ms |

So the first version was safe, and far too slow at the one thing that a shift change mostly is. Plain searches did not
show it (491,000 a second pipelined, on one server, four minutes of commits later). Only the real mix did.

## Against it, later

`39d3dba` and the baseline ran alternately three times on an idle machine; docs/performance.md as of `00a0859` has the table. A revert
went from 4.2-4.6 s to 2.3-2.5 s. Searches and sign-ins gained a fifth to a third, which is within the spread of
repeats, and flat-out writes did not move.

Left open:

- One of the three newer runs fell 15 s behind a load that the other two carried with a p99 under 60 ms. It alone came
  after `bench wide`, so the tombstones of 11,000 deleted groups are a suspect, but nothing has tested that.
- Two runs of 30 clones at 1M entries passed their time limits (300 s and 210 s) and left no figure. In a third, the
  clones took 43 s and reading three replicas afterwards took 100 s, so the final check probably used up the time.
- The peers were missing from the alternating run by a mistake in its set-up. The ratios to OpenLDAP therefore compare
  two sittings, and the one sitting with all three products was on a busy machine.
- The demo's default load was halved, to 10 writes a second for each core, after it failed sign-ins on two cores that
  other work was also using. The earlier load was never tried on two idle cores.
