# Import: our own LDIF reader, one pass, and half the processor time

## What was wanted
Five times `slapadd`, and 40 million entries in ten minutes on eight cores. An import must also keep
whatever the old server held, report by line, take entries in any order, and leave nothing behind when it fails.

## The reader
We meant to use the SDK's `LDIFReader`. One thread, a million generated entries (660 MB), one run each:

| Reader | Time |
|---|---|
| The SDK's, plus parsing each DN | 5.3 s |
| Ours | 3.1 s |
| Ours, with all the checks and the report | 6.2 s |

Speed alone would not have paid for 200 lines. What did is that the report needs the line of each
*value*, that text which is not UTF-8 must be refused and not repaired, and that a file cut at empty
lines into blocks can be read, checked and stored by each thread on its own. The parser is fuzzed, and
is checked against what the SDK writes.

The loader needs the base DN first, and a file may have its topmost entry last. Always reading the file
twice would rule out pipes, and 40 million entries are 26 GB of text. So the import assumes that the
first block holds the top, as it does in any export, and starts again after a survey if an entry
proves that wrong.

Two choices came from trying real files. Spaces at the end of a plain value are dropped and reported:
servers always write such a value in base64, so they come from an editor. And 389 Directory Server's
schema files reuse standard aliases and have `DESC ''`, both of which at first stopped the import.

Clear-text passwords become `{SSHA512}`, not Argon2id. At 50 ms each, a million would take 14 core-hours.

## Speed, first round: a miss
A million entries, the same four pinned cores, alternating, with other work on those cores:

| | Run 1 | Run 2 | Run 3 | A quiet machine, one run |
|---|---|---|---|---|
| `ratchet init`, wall | 37.9 s | 35.8 s | 16.8 s | 22.6 s |
| `slapadd -q`, wall | 64.9 s | 61.1 s | 66.5 s | 52 s |

That is 1.7 to 4.0 times, and 2.3 on the quiet machine. The two do not do the same work. That slapd keeps
six equality indexes. Ratchet's defaults are about twenty, and six substring indexes. Given a
like set of indexes and four tool threads, `slapadd -q` took 391 s (one run, ten shared cores).

Ratchet spends 60 to 80 core-seconds, and would have to spend about 40. By `perf`, the profile is flat:

| Where | Share |
|---|---|
| Making, sorting and writing index keys and entries | 54% |
| Reading, checking and spooling | 31% |
| The JIT compiler | 12% |
| Of all these, in the kernel, mostly zeroing new pages | 20% |

We guessed that the page faults were the cheap win. They were not. Processor time, one run each:

| JVM flags | User + system |
|---|---|
| G1, the default (two runs) | 81 s, 76 s |
| G1, 96 MB young generation | 80 s |
| Parallel collector, 96 MB young | 85 s |
| Parallel, 256 MB young, huge pages, compact headers | 82 s |
| Parallel, 256 MB young, C2 only | 75 s |

Not built: sorting one list of IDs for each repeated index value in place of one key for each entry, and
encoding each entry once and not twice. From the profile we estimate a fifth between them, which would
not reach the target. Building the substring indexes after the import would move their cost to every
server that copies the store, so we did not.

## Speed, second round: from 19 s to 10
The estimate of "a fifth" was too timid. A flat profile did not mean that the work was needed: a sampling profiler with
whole Java and native stacks, where `perf` had shown only leaves, split the 78 core-seconds into parts that could each be
avoided. Core-seconds for a million entries on four cores of a busy machine, one profile each:

| Part | Before | After | How |
|---|---|---|---|
| Building, encoding, decoding and again encoding each entry | 9 | 3.6 | Attributes go to BER once; name and links are spliced around them |
| Sorting and merging 19 million keys | 17 | 4.7 | One flat array for each index, reused; keys stored without their shared start; a heap that replaces its head |
| Substring lists, 65 million pieces | 4.5 | 1.3 | A hash table of lists, filled for one index at a time, in place of a sort |
| `SstFileWriter.put` | 7.9 | 4.4 | Two reused slices: see below |
| Schema checks | 5.4 | 3.6 | Faults follow from an entry's shape, and are worked out once for each shape |
| The JIT compiler | 10 | 4 | Less inlining |
| Page faults | 9 | 2 | Less is allocated and less is spooled |

The stored bytes did not change. We imported one export of 100,000 entries, with some odd ones added, by both programs on
one thread, and compared all 1.88 million keys and values: they differed only in what is random. Both gave the same report.

**Folding repeated values lost** (3ce59c0, replaced in 1b5572d). More than half of the keys repeat a value (a class, a
surname), so a small cache for each index turned them into one key and a list of IDs before the sort. That took 55
core-seconds, against 42 for simply sorting everything in place, with the slices below included in the second figure. The
cache kept small objects alive across collections, its thirteen tables fell out of the processor's cache as allocation
streamed through it, and it needed a special case for values with a zero byte. Ties are cheap for a sort that works on
five key bytes at a time and notices that they are already in order.

**The binding cost more than RocksDB.** With arrays, JNI copies each key to and from the C heap. Direct buffers were no
better (6.6 s, of which 2.4 in RocksDB), because every call checks each buffer's class and asks for its address. A slice is
passed as a bare handle. Writing table files in Java would save perhaps 3 s more; we did not want to own that format.

Flags, on an idle machine, wall seconds, three alternating rounds on data that we had not tuned on:

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 00a0859 | 18.5 | 18.9 | 19.5 |
| The new code, with a start-up cache | 9.8 | 10.6 | 13.0 |
| **and two more threads than cores, for those that wait in fsync** | 10.1 | 10.0 | 10.7 |
| The first, with a young generation of at most 512 MB | 10.0 | 10.7 | 11.2 |
| The first, with the parallel collector and 1 GB young | 10.6 | 12.6 | 11.1 |
| The first, without the start-up cache | 11.7 | 12.0 | 12.9 |

`slapadd -q` took 52.9 s on a machine of the same kind, so five times is 10.6 s: met, with nothing to spare. We nearly
dropped the start-up cache after one noisy pair showed no gain; an import of 39 entries (1.1 s against 0.7) showed that it
had one. Huge pages were the worst idea: on a guest that returns free memory to its host, faulting them in cost up to 10 s.

Five million entries on eight cores of the busy machine took 27.6 and 29.7 s, against 39.8 s before (one run), at about
the same processor time for each entry as one million. We did not repeat the import of 40 million.

## A third round that gained nothing

On an idle machine a million entries took 8.8 to 10.6 s in six runs, when `slapadd -q` there had come down to 43.6 s, so five times was missed again. The cores are
90% busy throughout, and the profile is flat. The parallel collector with a young generation of 192 MB in huge pages took 8.9 to 9.1 s there. We built that (with 128 MB), with LZ4 for a small store's
indexes and larger blocks for sorted runs. On the guest that returns free memory to its host it was slower in each of three pairs (8.8, 8.7 and 9.8 s against 8.3, 8.4 and 9.1), and the store
was 15% larger. Not kept.

Forty million entries through a pipe took 244 s on eight reserved cores, with the generator on the same cores.
