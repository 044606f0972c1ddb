# A replay in a new process

**Status:** partly replaced by [A minute behind, on a cold machine](minute-behind.md).

**Problem.** A revert that is a minute behind took 2.2 s, of which the replay was 1.7, though a warm server replays the same 180,000
changes in 0.6. [The last look](catch-up-as-files.md#the-cold-catch-up-did-not-move) found "nothing large". It had looked at what the code does,
and the cost was in how the JVM runs it.

**Method.** 1M entries, 180,000 changes behind, 4 pinned cores, a raw LDAP client that binds and adds. *Shared* is a guest whose other cores
were busy, with idle sources; one variant's median moved from 1.23 to 1.71 s between two sittings, so only figures in one row compare. *Idle*
is a guest of its own, under 3,000 writes and 60,000 reads a second, with a revert every 8 or 10 s to the disk of a minute before. Variants
took turns, and figures are medians of four to seven.

## The timeline

One shared run of 0.2.0, from the JVM's class-initialisation log, in ms from the start of the process.

| At | Done |
|---|---|
| 117 | The JVM has started and linked the start-up cache's classes |
| 167 | The jar's index is read |
| 249 | Netty, BoringSSL and the JDK's TLS are loaded |
| 294 | RocksDB and the journal are open, beside that |
| 308 | The first handshake has checked the server's own address, and the replica exists |
| 377 | The peers are dialled, and the first changes are being encoded |
| 567 | The first slice is written |
| 697 | The whole backlog is journaled |
| 730 | The round is over, and the list and the claim are written |
| 1,346 | All is applied, and the port opens |
| 1,403 | The first bind is answered: one Argon2id check, beside the claim's second round |
| 1,465 | The add is saved |

The backlog is journaled long before it is applied, so the gate's rounds, the new list and the claim's first answers are hidden. Receiving while
the store opens would gain nothing either: the store is ready before the peer port is. Only encoding and writing are on the path.

## What was wrong

1. **Four preparers were slower than one.** Code from the first compiler adds to a counter at every call, and four cores in the same small methods
   pass those cache lines around. The profile showed only that everything was slow, `ArrayList$Itr.next` most of all. Counting threads showed it:

   | Preparers | 4 | 2 | 1 |
   |---|---|---|---|
   | Their CPU, ms | 1,547 | 1,169 | 740 |
   | The gate, ms | 1,254 | 1,168 | 1,080 |

   So one thread encodes a process's first 300,000 changes, and another sorts (8c473111).
2. **Some loops were never compiled.** `ChangeCodec.read`, `Inflow.admit` and `Outflow.holdsAlready` ran in the interpreter to the end. They are entered
   a few hundred times, and the start-up cache multiplies the thresholds by 100 for a method that training did not compile. Training itself had replayed
   3,712 changes on a busy builder. Two flags and a backlog of fixed size took the peer, replica and journal threads from 750 ms to 500-580.
3. **The first compiler's queue was 200 ms long** when the first changes came, with 1,764 methods in a start. Looking at a method after 512 calls
   and not 128 took its CPU from 727 to 530 ms (idle: 901 to 720).
4. **The optimising compiler took a third of the cores**, since threads were ranked only once the server served. They now are from its first line. With
   the next item and the longer training, that gave 2,238 to 1,812 ms (idle).
5. Emptying the entry cache cleared megabytes of slots on the writing thread (about 50 ms), and four shapes of native call were each linked (20 to 40 ms of CPU apiece).
6. Every start reads the jar's index while all its other threads wait, for 30 to 60 ms. Bouncy Castle's provider was half of the entries.
7. **Memory.** The replay allocates 3.2 kB a change, so it touched 630 MB of new heap. See [the heap](heap-and-huge-pages.md).
8. **The default cache size hid a stall** that no lab showed, as labs have a larger one. Files began after half a write buffer, which was 16 MB and not the 64
   that we believed, and the port opened 230 to 280 ms before the last file was in. Files now begin at 64 MB, and the port waits for them. The first bind fell
   from 256 to 39 ms, and the total stayed the same.

## Tried, and not kept

| Variant | Without, ms | With, ms |
|---|---|---|
| Rehearsing the encoder on made-up changes while the peers are dialled (8c473111, dropped in bf01e641) | 1,459; 1,385; idle 1,481 | 1,360; 1,482; idle 1,557 |
| The same on two cores | 2,746; 1,993 | 1,669; 2,574 |
| Six compiler threads, two of them the first compiler's | 1,527; idle 1,887 and 1,669 | 1,459; idle 1,683 and 1,557 |
| The same on two cores | 1,923 | 2,746 |
| Preparers at nice 10 | idle 1,683 | idle 1,789 |
| Table files from the first change, in rounds of 6 or 12 MB | 986 | 1,036; 1,040 |
| Slices of 20,000 changes (the writer's CPU fell from 455 to 334 ms) | 986 | 984 |
| Reading the backlog again from the journal, so that the collector need not copy it | 989 | 986 |
| Huge pages for `malloc` | 48,000 faults | 47,000 faults |

Six compiler threads probably gain 0.1 s on four cores. But four of them are the optimising compiler's, and a saturated server lets them all out at once.

Not built: folding repeated writes, because a minute's writes hardly repeat a key; storing a change's bytes as the fragment, which would spare most of the
encoding but which a 0.2.0 server that is seeded from it could not read; and writing the two families in parallel, which RocksDB does not do for batches with merges.

## Where it stands

| Medians, ms | Until the replica exists | Gate | Bind | Add | In all (every run) |
|---|---|---|---|---|---|
| 0.2.0, shared, 4 cores | 321 | 1,211 | 44 | 24 | 1,664; 1,919; 1,556; 1,359; 1,562 |
| 2c6d923b | 282 | 875 | 48 | 14 | 1,290; 1,122; 1,097; 1,197; 1,761 |
| 0.2.0, shared, 2 cores | 456 | 1,971 | 73 | 19 | 1,985; 1,984; 3,351; 2,656; 2,650 |
| 2c6d923b | 421 | 1,820 | 47 | 18 | 1,602; 1,629; 3,289; 2,672; 2,322 |

`bench revert` on an idle guest, alternately, gave 2.02, 2.05 and 1.79 s for 0.2.0, and 1.68, 1.72 and 1.51 at 410d0746. We aimed at 1.2 and missed. The encoding thread and the
writing thread each need 0.6 to 0.9 s there, after 0.4 s of start-up. A running server whose token changes has neither the start-up nor cold code, and takes 0.73 to 0.98 s in both versions (but 0.2.0's first took 1.8 and 1.9), which is
mostly the writing thread's skip list. Getting under that needs fewer keys a change, or a store that takes writes in parallel.

With 816,000 changes behind, the two versions cannot be told apart (4.2 to 6.9 s against 4.4 to 5.3), as the time depends on whether the memory is new to the guest. A full second of either is the last round of
files, which smaller rounds at the end would shorten.

Starting three servers went from 0.72 to 0.62 s on the idle guest, against OpenLDAP's 0.39. On the shared one, 0.13 s is the lab's own JVM, 0.36 is a server's until its replica exists, and 0.05 is the gate.
