# How much of a latency is the load generator's

## The problem

The first trial on 320 machines gave a sign-in p99 of 33 to 46 ms before any fault, and nothing in the report said whose
time that was. Each generator there had two cores and sent 8,334 reads a second over StartTLS. Two probes were also
slower than the things that they timed: settling took 14 s on a cluster at rest, against a target of 20 s.

## Making the floor visible

- **Generator lag** is recorded for each job, from when it was due and had a free session until it was sent. One sample
  for each timer tick would have been cheaper, but a 10 ms pause is then one sample and not a hundred.
- **The bare round trip** was first timed in Java, around `connect`. That gave 0.8 ms on loopback, for a path that runs
  20 times a second and so stays cold. `TCP_INFO` just after the handshake gives the kernel's own figure: 0.02 ms. The
  sessions reconnect every 10 s anyway, so it costs no request. An LDAP ping would have included the server's queue.

## What the generator was costing

That same command, against three servers with 100,000 entries that shared four other cores. One run each, of 10 or 15 s.

| Generator | Lag p99, ms | Lookup p99 | Sign-in p99 |
|---|---|---|---|
| G1, one thread | 1.4 | 6.0 | 12.4 |
| ZGC | 1.5, 1.6 | 5.8, 6.3 | 11.7, 13.3 |
| ZGC, a 256 MB soft heap limit, less inlining | 1.5 | 6.1 | 12.9 |
| ZGC, each certificate checked once | 0.9 | 3.3 | 6.9 |
| The same with two threads | 0.6 | 1.9 | 3.4 |

The servers' compilers had had longer to work by the later rows, so not all of the fall is the generator's.

The guess was garbage collection, and at this rate it was wrong: the collector made no difference to p99. ZGC stays for
the high rates, where G1 paused for 3 to 15 ms. The compiler was down to 2% of a core after 20 s. The one thread was 70%
busy, about half of it in `sendto` and in waking other cores, and a tenth of its time went to 19 TLS handshakes a second,
each of which stopped every session. Handing the certificate check to another thread would have kept the work on the
same two cores, so the result is remembered instead. The server's part of a handshake is unchanged.

One proposal was turned down. When a server dies, all its sessions go to the next one in the list, which then carries
twice its share. Spreading them would lower the revert trial's tail, but clients with an ordered list do behave so, and
the trial would have become easier.

One fault was mended, and it does help an overloaded cluster. A session changed server only if it was idle at a periodic
inspection. Once two survivors fell behind, none of their sessions ever was, so the reverted server came back and sat
unused while the queue grew to 10 s. Sessions now also move between two jobs. That is harder on session tokens, which
arrive at the next server fresher. Old builds are measured again under this generator, with `--release`.

## Settling

Each of N servers was asked for all N markers every 20 ms, through a library that parsed each entry into objects and
built a TLS context for each connection. Options:

| Option | Why not |
|---|---|
| Compare vectors or session tokens | Works only on Ratchet, and trusts the very vectors that are on trial. |
| One entry to which every server adds a value | Other servers resolve such a conflict by whole attribute, and lose values. |
| Read each marker by name, in turn | N² round trips. |
| **List once, poll one missing marker at random, list again** | Chosen: about log N lists. |

With the load's own wire client, and connections made before the clock starts, 321 URLs took 1.6 s. They led to three
local servers, which therefore did all of the servers' work as well. The whole-replica scan moved to the same client.

## Crossings of a WAN link

Servers count changes by the sender's site. The hard part is the divisor, the distinct changes on a link, which no one
server knows: two servers of a site may each fetch a change, and neither sees a duplicate. Exporting change IDs would be
exact but large. The probe takes instead what each site made, from journal growth less new changes received. "Copies
into a site" then needs no knowledge of the topology. The figure for one link assumes a star of sites, so both are given.
