# Servers that are always a little slow

## The problem

A write waits for every holder of a lease. A holder was left out only when it lagged by 60 ms, and a disk counted as slow only when one sync took 0.5 s.
Anything just under those limits set the pace of its whole site, for as long as it lasted.

## What was built

| Rule | Why so |
|---|---|
| A *straggler* is left out like a late server. It lags by 10 ms, plus the pauses and the WAN's round trip, in over 4% of the gatherer's probes, four times as often as the median server, for three seconds. | It is relative, so a site that is slow all over leaves nobody out. A first 15 s are spared, because a server that is left out makes its own readers wait instead, and a reverted one is slow only until it is compiled. |
| A disk is slow too when every sync for a second takes over 40 ms, and four times as long as a mate's. | The server with the WAN link never lags behind its site, since nobody can show a change before it has. Only it can notice. |
| A server that is no member gets leases of some length only after keeping up for 3 s. | Each of thirty cold clones held up all writes until it was found late, and came back half a second later. |

A lower fixed limit was rejected on paper: every young collection would then cost a server its leases.

## What each gains

The others' write p99 in ms, in the simulator at 500 writes a second, from 5 s after the disk of the site's root slows. One run each.

| Cluster, and the extra time for a sync | No fault | Before | With the first rule | With the second too |
|---|---|---|---|---|
| 3 servers, 20 ms | 2.6 | 22.1 | 2.5 | 2.5 |
| 8 servers, 20 ms | 2.9 | 21.6 | 2.9 | 2.9 |
| Two sites of 3, 40 ms apart, 100 ms | 43.4 | 101.5 | 92.2 | 43.4 |
| The same, 200 ms | 43.4 | 90.4 | 90.4 | 43.4 |

On three real servers at 300 writes a second, one was stopped for 30 ms in every 100. The others' write p99 went from 32 ms to 19, where 0.5.0's went from 29 to 40.
That is one run each on a very busy host, so it shows only that the stops no longer reach the others.

A root or a gatherer that is short of processor time still delays the messages that pass through it. The last section moves those roles.

## Thirty clones: two wrong guesses

Thirty clones joined three servers under 300 writes and 5,000 reads a second, all on 16 cores that other work shared. One run each.

| | Log lines about late servers | Requests that gave up |
|---|---|---|
| Without the third rule | 266 | 670 |
| With it | 122 | 6,706 |

So late clones were not why requests failed. The runs differ by more than the rule can explain, and the host's other load is not known. The rule stays for what a scripted history shows: a new clone that lags holds up no write.

The second guess was that compiler threads on the idle policy held up safepoints. With eight clones on four cores, reaching a safepoint took at most 0.15 s.
The scheduler's own counts gave the cause. Each of the eleven processes got about an eleventh of the cores. A serving server needed 0.35 of a core beside its compilers and got 0.24,
and its LDAP threads waited for a core 14 times as long as they ran. No rule of the protocol helps with that. The server has to shed load, or have cores of its own.

## Later: a starved root or gatherer

Nobody can see that a root is slow, since nobody has a change before it does. So a server counts how much later than it wanted its turns begin, and tells its mates each second.
If stalls of over 8 ms take over 5% of three seconds in a row, and four times the other members' median, it says that it is *starved*. It is then no parent, WAN link or gatherer, and is left out like a late server, until ten good seconds have passed.

At first a server compared itself with all its mates, and so did the rule for stragglers. Beside thirty clones that had no clients yet, all three members then called themselves starved, were left out, and waited for leases that only they could give.

It stays a member and a voter. Using the slow disk's flag would have been shorter, but that drops a member after 3 s, and a busy host would then change lists all day.

The others' write p99 in ms, in the simulator, for 23 servers at 3,000 writes a second and 30 µs an event, from 7 s after the fault began. With no fault it is 10.7. One run each.

| Fault | The root | The gatherer | A leaf |
|---|---|---|---|
| Stopped for 30 ms in every 100 | 11.5 | 15.3 | 15.2 |
| Each sync takes 20 ms more | | | 11.5 |

For the first three or four seconds the others still wait for it. `WriteDelayTest` holds the limit of twice the usual p99 for seven places in one and two sites.

## On three real servers

Each had two cores. Two of them took 1,000 writes a second, and the oldest had the fault. The cells are write p99 in ms, over 4 s from 5 s after the fault began.

| | First pass | Second | Third |
|---|---|---|---|
| No fault | 9.1 | 5.6 | 12.4 |
| Each sync takes 20 ms more | 16.3 | 8.5 | 15.7 |
| Stopped for 33 ms in every 100 | 8.4 | 11.5 | 7.2 |

Five of the six are under twice the calm figure, and one is 2.07 times.
