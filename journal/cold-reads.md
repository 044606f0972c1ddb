# Reads that need the disk

**Status:** partly replaced by [When a read leaves the network thread, and what the token costs](share-of-disk-reads.md) and [A port that opens warm](a-warm-port.md).

**Problem.** With 20M entries, sign-in p99 was 52 ms with no fault, and a server that had just opened on a 3,000-IOPS disk failed
thousands of sign-ins. A network thread made its own disk reads, so four cores kept four reads in flight, and every connection of
a thread waited behind each one. A large entry did the same without any disk.

**Roofline.** A cold lookup reads one block of the `uid` index and one of entries. The bind that follows needs nothing more, since it
[guesses its entry](read-shortcuts.md). The index is a few percent of the files, so with it in memory the floor is one read for each
entry that is not in the page cache. A disk that gives 3,000 blocks a second, or 12 MB, gives 250 MB in order.

## Waiting somewhere else

| Design | Verdict |
|---|---|
| Every request on a pool | Not built. It would cost each warm search two thread switches. |
| RocksDB's asynchronous reads | Not built. Every caller up to the filter would have had to become asynchronous. |
| Try in memory, and begin again on a pool at the first miss ("Wait for the disk on a pool, not on the network threads") | Built first. With all files in the page cache, the threads that serve requests took 56 s of CPU where 0.3.0's took 39. |
| The same, but only while requests really reach the disk | Chosen. In that state they took 21 s against 20, at half the load. |

`ReadLimit` says what the store may do for the calling thread, and a read that needs more throws. A search takes back what it has
written and begins again, and so does a compare. A bind or a write cannot be repeated, so it first fetches the entries that it names.
`DiskWatch` asks the kernel, at most once a millisecond for each thread, how many blocks that thread has read. Timing the reads instead
would send requests to the pool whenever the cores are short, which is when the pool is least affordable.

The pool has 64 threads, and 64 entries of 16 MiB would fill a heap. So a record over 256 KiB goes on to the search pool.

## Reading ahead

`DiskWarmer` fills the page cache and not the store's own, which holds a fifth as many entries to the byte and which a bulk catch-up
empties. At the gate it reads the `uid` index, and then asks a server of its site for the IDs that searches find most often there. It
reads those at 3,000 a second, and stops when clients come: from then on such a read only takes the place of a client's. Then it reads
names and entries in order, resting half of the time, for as far as the heap and the cache leave memory.

Disk reads of one server with 10M entries (2.8 GB of files), 2 GB of memory and 3,000 IOPS, restarted with an empty page cache under
2,500 reads a second over TLS. One run each, on a machine so busy that only these counts mean anything.

| Uniform keys | In the first 5 s of serving | In all 15 s |
|---|---|---|
| 0.3.0 | 7,036 | 34,627 |
| The pool | 6,614 | 35,516 |
| And the index | 3,804 | 27,400 |
| And names and entries | 5,027 | 17,071 |

| Zipf's law | In the first 5 s of serving | In all 15 s |
|---|---|---|
| 0.3.0 | 2,700 | 20,282 |
| All of it | 2,439 | 13,780 |
| A gate held for 5 s, with the index | 2,509 | 9,072 |
| The same, and 9,743 popular entries | 1,959 | 15,815 |

The popular entries are the smallest gain, a fifth of the first seconds' reads, and they need a gate of some seconds. The other server
had been asked for only 15 s, so its list was short. They were [later removed](a-warm-port.md#which-warmers-earn-their-keep).

The same restart on an idle 32-core machine, with 4 cores for each server, 5,000 reads and 5 writes a second, and the disk held to
250 MB/s. The three variants ran side by side, once. No sign-in failed and no answer was wrong in any.

| Sign-in p99 in the worst 5 s, ms | Uniform keys | Zipf's law, 3,000 IOPS |
|---|---|---|
| 0.3.0 | 33 | 358 |
| The pool alone | 92 | 1,090 |
| The pool and reading ahead | 19 | 84 |

So the gain is from reading ahead, and the pool alone made this trial worse. We did not find out why. This disk answers quickly
until its cap is reached, so there is little waiting to move, and the scrubber's reads are new too. A disk that takes a millisecond
for each read was not tried, nor reading ahead without the pool. What the pool did show is beside large entries: while 100 clients
asked for one of 12 MB and did not read it, the slowest lookup took 110 to 267 ms, against 2.2 to 5.6 s in 0.3.0 (three rounds, busy machine).

**A wrong measurement.** A first comparison made the new code look several times slower. Its four labs were copies of one, shared a
secret and a roster, and had joined into one cluster. For the figures above, each lab had a network namespace of its own.

## Warm reads

100,000 entries, all cached, on 4 cores of the idle machine. The versions took turns, three runs of 2 s each.

| Thousands a second | 0.3.0 | Now |
|---|---|---|
| Searches, one at a time on each connection | 163; 182; 162 | 169; 144; 164 |
| Searches, 16 pipelined | 500; 601; 565 | 478; 485; 478 |

Pipelined searches lost 15%, or about 1 µs each, and that is not mended. A profile finds under half of it, in pieces of 1 to 3%: binding the
`ReadLimit`, the SDK's filter decoder, counting popular entries and renewing the caller's rights. Sign-ins were compared only on
the busy machine, where they took 36 to 42 µs of CPU against 35 to 47.

## Not done

- At 10M entries on the busy machine, the searches of `bench wide` did not finish in 100 s, and we did not learn which is slow. Its
  largest group, of 250,000, was read in 279 ms, and nested groups in 23 ms by the in-chain rule.
- Requests on one connection read one at a time, so a client that pipelines gains nothing from the pool.
- A write's check still reads unique values and index terms on its network thread, and an add its members.
- After five calm seconds, the first disk read or large record is again met by a network thread.
- The scrubber reads 16 MB a second from 5 s after a start, on the same disk.
