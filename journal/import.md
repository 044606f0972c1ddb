# Import: our own LDIF reader, one pass, and a missed target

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

## Speed: a miss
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
