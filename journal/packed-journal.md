# A backlog as packed blocks

**Status:** partly replaced by [Catching up by mounting a peer's layers](mounting-layers.md).

## Problem

On separate machines with 1 Gbit/s links and 250 MiB/s disks, 0.3.0 took 102 s to replay 21.9M changes. A change took 129 bytes on the
wire and 160 in the journal, so 43M of them need 44 s of the link and 28 s of the disk before the store has done anything. Both ends also
decoded, checked and encoded each change on the replica's one thread. The store's half of the cure has an entry of its own.

## The design

The live path is as it was: small plain frames, because a client waits for their sync. When a segment is full, a background thread packs it into
blocks of 256 KiB of changes, and swaps the files. A server at its gate is sent those blocks, and appends them to its own journal unchanged.

What made that possible is that the core needs very little of a change. A block's head has each origin's first and last change, and the control
records. A change's predecessor is not stored at all: it is that origin's change before it in the block. So no block can hold a gap, and the gap check
is one comparison for each origin. A block that overlaps what the puller holds is unpacked and taken change by change. That happens about once in a pull.

- A packed segment's name has the bytes that packing saved, so a directory listing still shows a missing or shortened file.
- Packing joins thousands of batches into one, and moves their vector entries to its end. A summary's USN can then lie inside a block. The simulator
  replays packed segments for that reason.
- Nothing is packed before the cluster reaches format 2, since a copy may still go to 0.3.0. Segments from before that stay plain until they are trimmed.
- A serving server gets plain changes, compressed by the link. Its write checks must see each one, and it admits 500 at a time.

## Bytes

One real segment: 101,479 changes of the shift change's mix, with Argon2id hashes, 165 bytes a change as written. The figures are
for payloads, in blocks of 2,000 changes, except in the first row. Stamps add under a byte here, where the writes came flat out.

| Layout | zstd 1 | zstd 3 | zstd 7 |
|---|---|---|---|
| Rows with their stamps, which is what compressing the link gives | 50.4 | 50.2 | 48.6 |
| Stamps apart from payloads ("Send and store a backlog as packed blocks, and relay it between gates") | 47.3 | 46.2 | 44.8 |
| Payloads grouped by length | 41.1 | 41.6 | 41.3 |
| Grouped by length, and stored column by column (kept) | **38.2** | 38.3 | 38.1 |

The core may not know what a payload means, so real columns, one for each attribute, were out. But payloads of one length are nearly always
of one kind, and turning them on their side gives the same effect: constant text becomes runs, and base64 gets a Huffman table to itself. The hashes alone are
about 24 of the 38 bytes. A higher level buys nothing then. Blocks of 8,000 changes were worse, at 41 to 42.5. Values of uneven length fall back to the second row.

## Relays

A server at its gate tells its site when it is pulling a backlog. A bulk stream from it then does not end at its journal's end, but waits for more. That one rule serves two cases.

- A busy source names the servers that hold its slots, so clones form a tree.
- In a reverted site, every server waits up to 1.5 s for one with a lower address to start the pull over the WAN.

Two relays can end up waiting for each other once their true source has gone. A relay whose journal has not grown for a second ends its streams.

Relays exposed an older fault. A clone took another clone's early answer as proof that it had caught up within its site, as soon as that
clone began to serve. It then fetched its last changes from four voters over the WAN: 50,862 changes for 30 clones in `WanTest`. We blamed a timeout first, and then
clones crowding the list of recent heads. Both are fixed too, and neither was the cause.

The window of a pull over the WAN was 2 MiB of plain changes. In packed bytes that is four times what a 100 Mbit/s link holds at 40 ms, and under half of what 1 Gbit/s needs.
It now grows by a quarter each round trip, until credit comes back a quarter later than the fastest seen.

## Copy or replay

The old rule assumed a copy at 1 GB/s. On the rig it began a copy, gave it up after 3.5 s, and replayed. A copy includes the source's journal, so it
never moves fewer bytes than a replay, and can win only where the store is much slower than the link. The server now always starts to replay. After 2.5M
changes it knows both speeds, and switches only if a copy looks twice as fast.

## On separate machines

Three servers in one site and one in another, 40 ms away, on 4-core virtual machines (one source had 8 cores), each capped at 1 Gbit/s and 250 MiB/s. They had 10M entries, 3 GB of heap and
`cache-size = 3G`. The reverted server's page cache was dropped, and the others carried `bench shift --writes 3000 --reads 10000 --sessions 256`. The machines' network
tunnels take part of their cores. The 43M changes were generated and appended to a stopped server's journal. They had the shift change's mix with uniform keys, and values shaped like Argon2id hashes.
The build was from just after "Store a block's payloads by length and column".

Times run from the process's start to its first ID pool, by its log. A probe's first add was saved 1 to 2 s later. Nearly all of that was its bind, with
TLS and Argon2id cold at both ends. We did not find out how much of it is the server's.

| Trial | 0.3.0 | Now | Target |
|---|---|---|---|
| 25,000 behind | | 1.9 s | |
| A minute behind (170,000 to 240,000) | 3.0; 3.3 s, on 2M entries | 3.7; 3.8; 3.7 s | 1.2 s |
| About 700,000 behind | 9.1 s, on 2M entries | 7.4; 7.6 s, with idle sources | |
| 43M behind | About 200 s, from 102 s for half of it | **67.6 s**, and 68.7 s to the probe's add (one run) | 25 s |
| A site of three at their gates, 31.6M behind, no caps and no load | Each pulls over the WAN | All serve after 49 s, and 1.39 GB crossed the WAN: one copy | Once |
| A serving site heals, no caps and no load | | 105,000 changes a second | 500,000 or more |
| Bytes a change, on the wire and in the journal alike | 129; 160 | 39 for a real journal; 44 for the generated one | 40; 45 |

**The limit at 43M is the store's CPU.** The puller's four cores were 92% busy. The store's threads took 2.35 of them, which is 3.5 µs a change. The replica's thread took
0.10, the journal's 0.14 and TLS 0.13, and the kernel and the tunnel most of the rest. The link averaged 38 MB/s and still finished 16 s before the store. From its own journal, with no network,
one of these machines applied 900,000 changes a second. The journal and the wire would allow about 16 s.

**A minute behind got no faster.** With a cold cache, 1.0 s passes before the first line of the log, the pull takes 1.0 to 1.5 s, and the store 1.0 to 1.7 s more. Round trips over the WAN are
under 0.1 s of it. Up to 100,000 of those changes are in the source's open segment, which is not packed. And the bulk path begins its one round only when the pull has ended. We
guessed that the live path, which overlaps the pull, would win here. It lost: with 201,000 changes and idle sources it took 4.8 to 5.3 s, and the bulk path 3.2 and 4.1 s. So the
threshold stays at 20,000. Next to try: start-up caches trained on a catch-up, and a first round that starts early.

Two things make these runs a poor measure of what clients saw. The sources were still compacting the same 43M changes, and 256 sessions saved only 2,448 writes a second, so writes queued.
And the generated changes leave about 4,000 memberships that `bench` does not expect. It called 351 answers wrong, and all that it listed were for other groups. We did not confirm that cause [until later](generated-backlog.md),
and a comparison of two replicas was stopped after the first million entries. As a cross-check with no generated changes, one of 46 servers with 200,000 entries was reverted
931,763 changes that `bench` had written over LDAP. It served after 3.5 s with a warm cache, no answer was wrong, and its digest equalled those of two other replicas.

A serving site [heals in bulk](healing-in-bulk.md) too.
