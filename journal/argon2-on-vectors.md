# Argon2id on Java's vectors

## The problem

Four cores checked 123 passwords a second, and the target is 250. [Half of libsodium's time](argon2-roofline.md) goes on mapping 19 MiB of fresh memory, and its threads queue for the process's map.
It has no allocator hook, and we want no C of our own. A kernel in C on kept huge pages, built only as a yardstick, gave 315.

## Options

CPU time for one hash on a busy AMD EPYC, in turn in one process where they share a row.

| Option | ms | Verdict |
|---|---|---|
| libsodium; the reference library from its jar, with its allocator callbacks on kept huge pages; Debian's build of it, likewise | 18 to 19; 27; 24 | We had hoped that memory was the reference library's trouble too. But the jar's build has no vector multiplication at all. |
| Plain Java on kept memory | 28 | |
| The Vector API, with its module named on the command line | 11 to 17 | The start-up cache then has no linked classes, which slows every revert. |
| The Vector API in a helper process | | Not built. Passwords would cross a pipe, and a second JVM would need watching. |
| **The Vector API, with its module loaded late** | 9 to 19 | The cache keeps its linked classes. |

`jdk.internal.module.Modules.loadModule` is what the JVM calls when an agent needs a module. It takes 10 to 40 ms. A layer of our own cannot stand in for it, because the boot loader must define the vector classes.

A block is stored with each two rows interleaved. Four vectors then hold two whole rows or two whole columns, so nothing is transposed between the two halves of the function.

| Hashes a second, three runs in turn, on cores shared with a test run | libsodium | Vectors |
|---|---|---|
| One thread | 41, 35, 35 | 53, 54, 57 |
| Four threads | 55, 59, 60 | 163, 197, 153 |

Over LDAP on the same cores, one run each: 136 first sign-ins a second against 0.5.0's 56, and 131 against 81 in the 20 s after all servers started, with no start-up cache for the new build.

## When it takes over

The first vector hash takes 300 ms, because each vector is an object until the optimising compiler has been there. So libsodium goes on, and from the 64th hash a thread practises on small ones.
Our first rule was a race between the two. The present one asks whether a practice hash has allocated memory, which no busy host can upset. Each round also compares the two tags.

## Costs

- One call into the JDK's internals, and an incubating API. A new Java may break either. `Argon2Test` then fails, and a server would log a warning and keep libsodium.
- About 250 lines of our own cryptography. They are tested against RFC 9106, the reference library and libsodium.
- 19 MiB stay mapped for each hash that ever ran at one time, with the last pass of a hash in them. The fingerprints in the same memory give away more.
- Nothing was gained without AVX-512, until [the last section](#four-words-at-a-time). Nor is anything for imported hashes of more than 19 MiB.

## Replacing fast hashes

On 23 separate machines, replacing `{SSHA}` values one after another took 0.57 of each server's four cores, on a thread that sign-ins need.
It now has a nice thread of its own and a pace of one a second, which is still 27 million a day on 320 servers. The idle policy was rejected: a thread that loses its core while it holds the process's map stalls all others.

## Four words at a time

Most servers have only AVX2, and got nothing from the above: 77 to 98 hashes a second. We wanted one compression function for both widths.
The arithmetic is the same in every lane, and a row's turn stays within four words, so those needed only a narrower vector. A column's turn crosses the two halves of an octet.
Swapping each octet's two middle pairs first puts a whole column into each half. Columns then turn as rows do, and the same swap undoes it.

| Hashes a second on four threads, two short runs | AVX-512 | AVX2 |
|---|---|---|
| libsodium | 73 | |
| As it was | 163, 291 | libsodium |
| One call for each four vectors, and the swap by 128-bit moves | 149, 240 | 167, 210 |
| That, with the swap by blends | | 156, 183 |
| That, with the loop inside the call | 240, 330 | 167, 180 |
| A loop for each of the four steps | 185 | 86, 163 |

We took the loop inside the call, with the 128-bit moves. We had hoped that a loop would let the compiler build each shuffle's indexes once. The machine code shows that it does not, so the loop saves only calls and checks.
Separate loops were meant to shorten the chains of dependent instructions, and lost more to the loads and stores between them.
Two sets of vectors in one loop body gave 109 to 186 under AVX2, against 133 to 199. Shuffling words by their halves takes fewer instructions, and gave 125 to 169 against 107 to 181, so it was left out.
Waiting for the memory takes 30% of a hash. Java has no prefetch, and a plain load holds up all that follows it.

AVX2 has no rotation, and Java cannot ask for the byte shuffles that libsodium uses instead, or multiply low halves without masking them. So a block takes about 1,400 vector instructions, where C needs about 1,000.
All of this ran on a processor with AVX-512, under `-XX:UseAVX=2`. Processors with narrower vectors, as most ARM ones have, keep libsodium.
