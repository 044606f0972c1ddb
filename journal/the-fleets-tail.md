# What the servers add to a sign-in in the fleet

**Problem.** [On 320 servers](first-trials-of-the-fleet.md), a sign-in's median and p99 were 8 and 101 ms, and a bare round trip's 2 and 11. This is what that trial's logs say, with one recording from a site of 23.

**The median is the network's.** A sign-in is three requests. A lookup took 2.8 ms, so the server and the client add 0.8 to each.

**The p99 is largely two sites'.** One had its clients on an overloaded machine, and the other was killed. The other twelve had 23 to 106 ms, with a median of 45.

In the steady run, slow requests of all kinds spent 1,076 s waiting for the site's round, 827 for a lease and 398 for the second site. The network threads' queues took 103 s, and the work itself 64.

- **Leases** were lost by a few servers. The median one waited for none. Seven of the nine machines that were named late most often had 9 to 25% of their time stolen, against a median of 2%.
- **The collector** paused a server for 7 ms on average, about once a second. The median server's longest sample was 21 ms. A round waits for all 23, so about one round in five or six meets a pause.

## The long pauses
On our own machine, which is the same kind of guest, most pauses took 3 to 9 ms, and twenty took 13 to 25. In 17 of those, two fifths or more of the time was the kernel's, in steps of about 5 ms.
That fits [the first touch of a huge page](heap-and-huge-pages.md), which such a guest has to fetch from its host.

| Option | Verdict |
|---|---|
| Touch the whole heap at the start | Not built. At 5 ms a huge page, 3 GB would add seconds to every revert. |
| Touch it later, in spare time | Not built. Every server would hold its largest heap, which the page cache needs, for a gain only on hosts that take free pages back. |
| Small pages | [A storm was slower](warm-up.md#who-waits-for-a-core), and a dead server's sockets close later. |
| A concurrent collector | Not tried again. See [which collector](cost-of-a-search.md). |

So the collector's settings stay.
