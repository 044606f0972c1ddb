# What a search costs, and which collector

**Problem.** Searches one at a time were 2.6 times OpenLDAP's (target 3), and the lookup p99 at half load was 5 ms at best (target 2). A profile of 24 µs a search:

| Part | µs |
|---|---|
| `send`, of which waking the client's thread on another virtual CPU is 4 | 12 |
| Four memory misses in the entry cache: bucket and item, for the term and then the entry | 4 |
| All other Java | 4.5 |
| `recv`, `epoll` and the token | 3 |

So a third was ours. The generator counts too: with 4 threads instead of 6 it sleeps less, and the same server did 170,000 instead of 151,000.

All figures are from 1M entries on 4 pinned cores of a busy shared machine, one run of each unless a range is given.

| Thousands a second, four seconds each | One at a time | Pipelined |
|---|---|---|
| Before | 202-223 | 547 |
| Stored names resolved in two loads | 175-218 | 456 |
| and the cache on huge pages (2934ceb) | 216-253 | 596 |
| and each turn's responses sent in one burst (dropped) | 224-242 | 580 |
| and the heap on huge pages too (dropped) | 188-227 | 655 |
| Huge cache, attributes walked in place, compact headers (91d0aa3) | 239-260 | 688 |

**Huge pages.** `ldap-transport.md` found no gain from them, and that was noise. A random read of a gigabyte takes 420-460 ns here on small pages and 270-320 on huge ones.
Collapsing a running server's memory raised pipelined searches by 22% and 27% on two machines, though single ones by 4% or less. The first touch of a huge page that
the host has not yet backed takes 4.6 ms. The cache can afford that, since the warmer takes most of them. The heap cannot, at start-up.

**Bursts.** The idea was that a client which gets its responses together is woken less often. Its threads finish each one faster than the next is sent, so nothing changed.

## The collector

90,000 lookups and 3,000 writes a second; the p99 of each second.

| | p99, ms | Pauses, ms | Start, s |
|---|---|---|---|
| G1, objects promoted after one collection (chosen) | 2.5-4.3, once 12 | 2-10, about one a second | 0.5-0.8 |
| Shenandoah | 4.7-94 | 0.2-12 | 0.6 |
| ZGC, which cannot use the start-up cache | 2.3-4.9, twice over 60 | 0.2-15 | 1.6 |

The concurrent collectors' pauses are short on paper, but with the cores nine tenths busy their threads wait like any others. With G1's default threshold, the
15 MB that a start leaves alive was copied at each of the first fifteen collections, for 9 to 16 ms each: exactly the seconds after a revert. A 128 MB young generation
left pauses at 2.3 ms or more, with the serial collector too, and made them over 1% of the time, so the young generation stays large.

## Still missed: 2 ms

Half the flat-out rate takes 2.6 cores, not 2, because batches are smaller; and the writes take 0.9 more. At that load the tail is ordinary queueing, and a faster search
does not help, because the target rate rises with it. Scheduling was varied from outside the process, each second in turn:

| Median of the seconds' p99, ms | Run 1 | Run 2 | Idle machine |
|---|---|---|---|
| As it was | 4.1 | 3.3 | 5.2 |
| Short slices for the foreground | 4.0 | 3.8 | 8.5 |
| Network threads pinned, one to a core | 3.3 | 3.0 | 3.0 |
| Both, in runs 1 and 3 with background threads idle | 2.9 | 2.8 | 2.4 |

Pinning was a little better each time and never reached 2 ms. It was left out because a pinned thread cannot leave a core that another process takes. What might reach it is
one queue of ready connections for all network threads, so that a thread which loses its core holds up only the request in its hands. Netty ties a connection to one thread, so that is another transport.

## A TLS sign-in

630 µs, of which the key exchange is 30% (two thirds of that the post-quantum half), the rest of the handshake 10%, and four round trips, set-up and close most of the remainder.
Only about 5% was avoidable: an exception made when the client has already reset the connection. It was left.

## Reading a whole replica

The released generator's SDK client took 21 s of CPU for one replica, so the old figure measured the client. With a cheap one, the pool's thread was idle for a quarter of the time, waiting for
each slice to be sent before it made the next; they now overlap (4996d82). A large group was copied into the response and then moved three times to make room for the
lengths around it; it is now sent from where it lies (e4ca8f7).
