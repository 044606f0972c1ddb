# Read leases within a site

**Status:** replaced by [A site's members, their leases, and one vector for each round](site-members-and-rounds.md).

## The problem

No stock client sends the session control. Through round-robin HAProxy over 23 servers of 0.3.0, 18,797 of 20,976 reads sent right after
an acknowledgement showed the old value.

## Options

| Option | Finding |
|---|---|
| A barrier on the read side: each batch of requests asks the whole site what it has acknowledged | Built, in the commit "Try a barrier on the read side instead of leases". It lost. |
| **Leases between every pair: the writer waits until each holder shows the write** | Built, and chosen. |
| Leases from the site's root alone | Not built. Far fewer messages, but a frozen root stalls every read in the site, and its successor needs fencing. |
| Leases along the tree | Not built. A frozen inner server leaves gaps while its subtree moves. |
| No renewals, only a check of the server's own clock | Not built. It misses a starved network thread, and a hidden pause lasts until TCP retransmits. |

Two sites of 23 three-core machines, 40 ms apart, 215 writes and 14,000 reads a second in each. The figures are from a light client on one
server, where a bare round trip took about 1.4 ms, or 4.4 ms in the barrier's run. Single runs.

| | 0.3.0 | Barrier | Leases |
|---|---|---|---|
| Lookup median; p99 | 1.9; 6.2 ms | 30; 62 ms | 2.2; 6.5 ms |
| Sign-in median; p99 | 5.4; 14.9 ms | 90; 156 ms | 6.1; 12.9 ms |
| Write median | 7 ms | 95 ms | 67 ms |

The barrier was meant to spare writes, and slowed even them: its 44 messages a round filled the network. One load machine fell 5 s behind.
The barrier lives on as the way in which a server that was left out answers: it gets leases of no length.

With leases, 0 of 1,246,022 answers through HAProxy were stale, over three kills, a revert and three freezes in the site.

## The rules, and why

- A lease is 120 ms and a writer waits at most 125, so a lease that was granted before a write ends before the wait does. While a reader owes
  a write, its grants shrink to end with the wait.
- A reader excuses a silent server after 60 ms, which is less than a renewed lease has left. So one freeze stalls no read elsewhere. It needs to have heard
  somebody else meanwhile; otherwise the silence is likelier its own.
- Patience is counted in time that the server was running, and leases in time that either clock shows. A thawed server blames nobody.
- A server that was excused for over a second stays excused until the reader has caught up with it. Without that, each half of a split site would
  stop answering at the heal. A server that was alone gets no such grace.
- A lapsed reader asks for the others' latest writes too, since their writer may have died meanwhile.
- Leases are renewed only while clients read. An idle site sends nothing for them.

## What went wrong on the way

- **Load alone put readers out.** Lateness was measured against the writer, with 20 ms to get back in. At 1,500 writes a second a lookup's median was 26 ms
  and its p99 74. Three changes together gave 1.9 and 10 ms (0.3.0: 2.7 and 7.9): lateness against the median server, hurried sends gathered for up to 5 ms,
  and [no trip of its own](saved-in-two-sites.md) to the WAN link for each reader. They were not measured apart.
- **A frozen gateway cost two waits in a row**, 291 ms: first the failover, then the lease. The wait for a silent reader now runs from when the write was announced.
- **Two slow servers gave up on each other**, once in 171,206 reads of the black-box audit on an overloaded host. A reader that has excused a server now stops
  when one of that server's writes has waited 60 ms.
- **A reader with no witness went on answering**, on the theory that it might be the last one left, while its neighbour saved writes. It now says busy, unless
  the neighbour has no witness either.
- **A server that thawed with its whole site dead** answered at once. It now pulls from another site first.

## What a million seeds found

Ten of 1,000,000 simulator seeds gave a stale answer. Nine were faults of the leases, of five kinds.

| Seeds | What happened | The rule now |
|---|---|---|
| 174448, 324736, 516106, 769032 | A late dial replaced a working link. The writer took that for a death and stopped waiting, while the reader kept its lease. | A writer goes on waiting across a replaced link, and a reader drops its leases. Both are needed, since either end may close first. |
| 275259, 700623 | A writer left a reader out, and restarted within 10 ms. Its new run required nothing. | A new link to a server that was not excused makes the reader ask the whole site afresh, which names the old run's writes. |
| 380000 | A writer with no witness required nothing, even of a reader that had one. | The question says whether the reader has a witness. |
| 416100 | A reader with no witness could never catch up after a split, so its grace never ended. | The grace ends when a grant has waited 500 ms with no witness. |
| 863580 | The only server of a site held no leases. A second one joined while it was frozen. | After a pause of 500 ms it pulls from another site first. A newcomer waits 700 ms for its first dial. |

In 816322 the checker was wrong. Two servers had no witness, which the guarantees excuse, but the read then waited for its session's token, and was judged
after a witness had returned. A read is now judged as it passes the leases.

Not built: waiting out the lease after every closed link. It would cover a broken connection too, but each killed server would cost writes up to 120 ms.

## What remains

Before its acknowledgement, a write is shown by one server a few milliseconds before another. A client that read server after server throughout each write saw the
new value and then the old for 219 of 1,262 writes. Closing that needs a reader to hold back reads of an entry from when a change to it is journaled until it
is shown, which is a WAN round trip, or a second round of messages for each write. A search by filter cannot know those entries beforehand. It is stated in the
guarantees instead.

Each write costs every server of the site a message in and a message out, and leases about 900 messages a second in a site of 23. Gathering these along the tree
is the next step if sites grow, or if writes in one site pass a few thousand a second.

## What a second million seeds found

One seed, 34030. A server whose disk is nearly full says in its pulse that it does not serve, so that nobody picks it as a witness, but it still answers reads. A writer that
had just come back therefore did not wait for it. The reader still counted that writer as silent, which is safe for 60 ms only if the writer waits. Our first guess was the
read-only state, and that patch changed nothing: the state was `SERVING`. Now a server without room requires a lease from each peer that links anew.

## Two servers that give up on each other

The black-box audit, on a host with a load of 100 on 32 cores, recorded one stale read in 42,449. The reader and the writer had each logged the other as late.
We first filed that under a documented limit, "messages that take over 60 ms". That was too kind. The two decisions, excusing a silent writer after 60 ms and
leaving out a late reader after 125, were each made alone, and were safe together only if a mark arrived within 65 ms. A starved network thread or a pause in the
middle of a turn is enough to break that. The simulator could not tell us, because its checker excused every slow path between the two. Four scripted
histories then reproduced it at the first try.

| Option | Finding |
|---|---|
| Longer timeouts | Not built. It moves the limit and keeps it, and one slow server may delay writes by only 150 ms. |
| The writer announces whom it leaves out, and the others stop that server's leases | Not built. A slow reader that still renews has up to 120 ms of lease left by then, so writes would wait 245 ms. |
| Every lease names every write that its grantor has been told of | Not built. Those writes wait for another site, so each renewal would wait a WAN round trip. |
| **The reader names whom it cannot hear, and the others stand in for those** | Built. It costs nothing while everybody answers. |

A lease that stands in names the silent writer's writes that its grantor has reported shown. The grantor's next report says how long that lease still runs, and
the writer waits it out if it is going on without anybody. Once the writer has proved to be alive, such leases have no length, so it waits once. Our first sketch gave
no length whenever the writer had sent a mark within a second. A frozen writer always has, so one freeze would have put the whole site behind a barrier.

The argument needs a server that the writer awaits and the reader requires. So the writer keeps at least half of the site and the reader more than half, until a
silence of 400 or 500 ms, which we call a split. The price falls on a site of two, where a freeze now holds up reads for about 0.3 s. The grace after a split is
kept: a server that is catching up does not name the other side, or a heal would close the site.

The checker now excuses a slow or stalled path only if the rest of the site is troubled too.

## A late hello

A delayed hello from a run that has died displaces the live link, and then closes. We had noted this as possible and never seen it. A scripted history showed that it
ends the writer's wait while the reader's lease runs. Now a writer that closes a link itself waits out the lease that it granted on it, and a reader gives up
a lease when its link closes. Refusing the old hello was the other way, but a hello does not say which of two runs is the later one after a revert.

## A clone at its gate stalled its site

The demo on two cores had a lookup p99 of 1.6, 3.0 and 7.5 s, against 0.5, 1.6 and 0.2 s for 0.3.0. A trace of each wait showed two things. Most waits were one round trip on a starved
machine, 60 to 150 ms, where a lease of 120 ms is no use; we left that. But all three serving servers also waited about 550 ms at the same moment, for the first lease from a clone
that was cold and busy catching up. A server that does not serve saves nothing, and must wait for its readers once it does. So the others now stand in for it from its hello on,
and its own lease is required only from its first pulse as a serving server. Its arrival now costs a round trip among the warm servers.
Run in turn on one two-core machine, the lookup p99 was 6.3, 7.5 and 9.0 s before, 1.6 and 3.3 s after, and 1.3, 1.4 and 0.7 s for 0.3.0. The later build also had other start-up changes.
On two pinned cores of a busy 32-core guest, the same demo overloads both versions. Run in turn, 0.3.0 failed 3,387, 216 and 2,522 sign-ins, and this one 4,708, 6,904 and 4,588.
So leases still make an overload worse. Lengthening them with the measured round trip is the next thing to try.

## What 360,000 seeds found after the flat tree

| Seed | What happened | The rule now |
|---|---|---|
| 71674 | A server knew its only neighbour to be dead, and froze. The site saved writes meanwhile. The thaw required that lease again, but not warily, so the missing link excused it at once. | After a pause of over a second every lease is wary, so the server pulls from another site first. |
| 31378 | Neither server had a witness, so a lease named no write. The reader found a witness before it used that lease. | Such a lease ends when its holder has a witness. |

A million seeds on the last build found one more, 744915, in a site of two. A server had excused its restarting neighbour, and froze for 0.7 s, which is less than a split. At the thaw the neighbour's
marks looked fresh. In a larger site the stand-ins would have named the write. Now a server with no stand-in requires a linked neighbour again after any pause, and an unlinked one after 500 ms.
