# Sending clients away

**The problem.** A cut-off server held each request for 2 s, and then said busy (51). A model ran the real nslcd and FreeRADIUS on the manual's recipes, beside a healthy second server.
Both failed for as long as the cut lasted, and FreeRADIUS 3.2.1 aborted on the busy bind. In a trial on separate machines, one isolated server of three failed 12,338 writes. libldap tries its next address only if it cannot connect.

| Option | Verdict |
|---|---|
| Say unavailable (52) at once. | nslcd moves on, but FreeRADIUS connects to the same server again. |
| End the run, and wait at the gate. | The gate asks for more than a lease does, and a cut of 3 s would cost a restart. |
| Drop the front end's run, as a drain does. | It waits for the store's threads, which may hang. It also stops the writes that others forward here. |
| **Close only the listeners and connections.** | Chosen, and the only one built. |

## When a server knows

Dropping thousands of TLS connections is costly, so the rule must not fire for load. Each trouble must have lasted for the 2 s that a request waits: until then no client has been refused.

| Trouble | Why this is enough |
|---|---|
| No quorum for leases | It can answer nothing, whoever else can. The survivor of two and a cut-off site have their quorums. The time is that in which the server ran, so its own pause does not count. |
| A full disk, or one sync that does not end, beside a fit mate | It can save nothing, and the site's next write ends its reads. With no fit mate it stays, since reads are better than nothing. |
| Behind its floors, and unfit by [the rule for holders](holders-that-lag.md), beside a fit mate | A heal puts most of a site behind for a moment, but does not make it unfit. |
| Behind for 10 s, for any reason | It has refused every request for 8 s. |
| The replica's thread uses no processor time, and its leases have ended | That thread would have to notice all the above. A starved or busy one still uses some time. |

A thread of the front end looks ten times a second. It logs only through another thread, since the log may be on the disk that hangs.

Measured once each on a lab of three, on a machine with a load of about 90:

| Fault | Port closed after | First sign-in after the mend |
|---|---|---|
| Cut off, counted from the end of the lab's command | 1.8 s | 0.7 s |
| Full disk, twice | 2.1 and 2.2 s | 0.4 and 0.1 s |
| Hung syncs, with writes on another server | 2.2 s | 0.1 s |
| Hung syncs, with writes only on that server | 2.3 s | 0.1 s |

nslcd and FreeRADIUS then failed none of ten tries. Five cuts of 0.95 s dropped no connection.

## Ready

Being full or slow can strike a whole site at once. A small site compares its pace with other sites, so all its servers can lag together.
So such a server asks its mates whether they are ready, and neither full nor slow. It fails `/ready` only if one says so, or most if it is slow. If the load then makes those strain too, it is ready again.

A server was found to lag only while changes flowed. Answering clients now counts as well.

The recipe's HAProxy ends a server's connections on 503, and keeps them on 404. On noisy hosts servers called themselves starved 36 times in 490 s, so a slow one says 404 for its first 30 s.

## The cost

When over a third of a site dies at once, the rest close their ports if the rescue takes over 2 s, where they used to say busy. It [did so needlessly](bugs/survivors-of-half-a-site-all-closed-their-ports.md) at first. A write that is under way at the closing has an unknown outcome at once, and not after 10 s.

**Tests.** `CannotServeTest`, `LifecycleTest`, `ReadinessTest`, `HangWatchTest` and `RevertTest`.
