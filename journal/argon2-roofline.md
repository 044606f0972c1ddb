# Real password hashes: the cost of one, and whose turn it is

**Status:** partly replaced by [Argon2id on Java's vectors](argon2-on-vectors.md).

## The problem
With Argon2id, a 4-core server checked under 200 passwords a second. A reverted one had no fingerprints and refused sign-ins, and 400 repeats
of stale passwords a second starved the good ones. The hash keeps its parameters throughout: 19 MiB, two passes, one lane.

## The roofline of a hash
A hash fills 38,912 blocks of 1 KiB, each from the one before and from one that the last result picks, so nothing can be fetched ahead. That is about 95 MiB
of memory traffic, and 20 million multiplications, eight at a time with AVX-512. We measured the floor instead of trusting that sum: the same
walk through memory with no arithmetic at all. CPU milliseconds a hash, on a busy AMD EPYC:

| | User | Kernel | Four threads, hashes/s |
|---|---|---|---|
| The walk alone, in Java, huge pages | 11 to 17 | | |
| libargon2 from its jar, which has no vector code | 37 | 1 | 79 |
| Debian's libargon2 | 33 | 1 | 90 |
| libsodium | 12 | 11 | 76 |
| Java, unrolled, on reused memory | 37 to 48 (first hash 115) | | |
| Java's Vector API, even without the shuffles | 29 to 36 (first hash 208) | | |
| **libsodium on kept memory in huge pages** | **12** | **0** | **219** |

The two Java rows were throw-away loops with the right arithmetic, not whole hashes, and have no commit. We had expected the Vector API to win.

So libsodium's arithmetic is already hidden behind the memory, and all the waste is its `mmap` and `munmap` for each hash, for which threads also queue.
It has no allocator hook. A shim in C would add a compiler to the build, and helper processes would end the queueing but keep the 11 ms. We instead
write two slots of the loaded library's import table, so that its calls come to `HashMemory`. That is the least conventional thing in the
server. It is bounded: the library's version is pinned, a test fails if the redirection has no effect, and a failure only logs a warning and leaves the old speed.
One page of the table stays writable, and it has been run only on x86-64. It is set up after the first hash, so the first sign-in after a start does not wait for it.

libsodium's verifier takes any lanes and lengths, so libargon2 is gone; its hashes remain as test vectors. On a quiet machine, four pinned cores, three runs:

| Hashes a second | One thread | Four threads |
|---|---|---|
| Two libraries | 46 | 117 to 123 |
| "Keep Argon2's memory between hashes, and use libsodium alone" | 76 to 84 | 220 to 265 |

Four threads reach three times one, probably because they share the cache and the memory. For sizing, count 60 first sign-ins a second for each core, flat out.

## The patch is gone
Rewriting a loaded library's import table was never reviewed, and left a page of it writable in the process that checks passwords. So it was taken out, and each hash maps its own memory again.
A shortage of memory is now told from a wrong password by `errno`. The figures above and below are from before. Three runs of each build in turn, on three pinned cores of a very busy machine:

| | Hashes a second, one thread | Three threads | CPU ms a hash, one thread |
|---|---|---|---|
| 0.4.0 | 88 to 112 | 240 to 281 | 9 to 11 |
| Without the patch | 43 to 45 | 75 to 91 | 22 to 23 |

So a first sign-in costs twice the CPU, and three cores check a third as many. Count 25 a second for each core. A remembered password costs what it did.
The trial under "The target" was not repeated. A shim in C, or an allocator hook in libsodium, would win the speed back.

## Known failures
A wrong password is now remembered for an hour, in a table of its own so that guesses cannot evict right ones. Its refusal takes the path of an unknown name, and so the
same time. Rejected: once the right password's fingerprint is known, every other one is known to be wrong without a hash. That would make guessing at
the administrator and at service accounts, which are never locked out, as quick as the network. A new guess must cost a hash.

A fingerprint now includes the account's name. The benchmark's users share 16 hashes, since an export of distinct ones would take days, and must not share fingerprints.
So `--passwords argon2id` flatters any older build: one showed a median sign-in of 0.9 ms.

## Turns
The queue takes turns at four levels: failing clients against the others, then clients, then one client's retries against its first tries, then names.
A full queue drops from the fullest branch. None of this looks at whether an account exists. Turns by address alone fail twice: a thousand phones outvote one portal, and behind a
balancer there is one address.

The first version still failed the stale-password test on an overloaded machine, with 0 of 140 good sign-ins in time and none busy. Our reading: each of the 1,500 stale
passwords needs one hash, nothing tells them from good ones before it, and the good ones stood behind them all. So past 64 waiting names from one client, the newest goes first. Then
140 of 140 were in time, though the machine was also less loaded.

## Drawing on the site, and the secrecy of passwords
| Option | What it helps | What it exposes |
|---|---|---|
| Copy fingerprints and their key to a server that starts | Cold only | Up to 250,000 verifiers that can be attacked at the speed of SHA-256, in one more memory. Any holder of the cluster secret could ask for them all. |
| Ask by a quick hash of the password | Cold only, and only for users whom that peer has seen | A value nearly as good as the password, for one sign-in |
| **Send the password and its hash to one peer** | Cold and overloaded | That password, to one more server of the same site |

We chose the last. A client of the site might have been balanced to that peer anyway, nothing can be asked for in bulk, and nobody can make a server send one except by loading it. The costs are real: a server that is
taken over sees some passwords of its neighbours' clients, its memory holds their fingerprints, and it could say yes to a wrong one (though it could already write any password). So only
first tries of clients in good standing travel, only while a whole hash's wait is queued, never across sites, and `password-checks = local` ends it in both directions.
Kept hash memory held the last pass of a hash, which at best halved an attacker's work: far less than the fingerprints beside it give away.

The check keeps its place in the local queue while the peer is asked. So there is no timeout to tune, and a frozen peer costs nothing. Only a "yes" ends the wait early; a "no"
waits its turn, or the time would show that the name exists.

Three 2-core servers on a busy machine, all sign-ins sent to one of them, uniform keys, single runs:

| First sign-ins a second | `local` | `site` |
|---|---|---|
| 120 | p99 6.2 s, 80 failed | p99 108 ms, none failed |
| 200 | p99 12 s, 184 failed | p99 195 ms, none failed |

It does not reach the sum of the cores. At 600 a second on one of three 4-core servers, the median was 1.2 to 2.6 s and clients were told busy. A peer without an idle thread declines,
no second peer is tried, and some hashes are computed twice.

## The target
`bench revert --passwords argon2id --uniform --entries 200000 --writes 28 --reads 1875 --seconds 6 --warm-up 8 --sessions 192 --cpus 0-3/8-11/16-19`
is Fernwood's rate for each of three 4-core servers. Nearly every sign-in and every reset costs a hash, of 12 to 13 ms when alone. Three runs on a quiet machine, over loopback without TLS:

| Sign-in (search, bind, groups) | Measured | Target |
|---|---|---|
| Refused or failed | 0 | 0 |
| Median | 19 ms | |
| p99 | 37 to 45 ms | 62 |
| p99 in the worst 5 s | 41 to 52 ms | 62 |

It has not been run at 40M entries, or on separate machines.

## A second try without C, which changed nothing
The target became 250 checks a second on four cores. CPU milliseconds for a hash on one thread, in turn in one JVM on a very busy host, the last three of five rounds. The Java rows are the filling loop alone, on kept memory.

| | In all | Of that, in the kernel |
|---|---|---|
| libsodium, as shipped | 24 to 27 | 11 to 14 |
| Java's Vector API, in steps small enough to be inlined | 14 to 17 | 0 |
| Plain Java | 26 to 30 | 0 |
| Plain Java, laid out for the compiler to vectorise, and even without the shuffles | 35 to 36 | 0 |

So the Vector API does win, if each step is small. But it is still an incubating module, and with one of those the JVM makes a start-up cache without linked classes (`Using AOT-linked classes: false`).
That slows every revert, and its first hashes took 40 ms each, just when a reverted server needs one. It should be taken once it has left incubation.

libsodium's time in the kernel is for 4,864 small pages. Mapping, filling and freeing 19 MiB took 8.7 to 9.7 ms that way, and 2.3 ms in huge pages. This host gives huge pages only on request, which libsodium does not make.
A host whose `transparent_hugepage/enabled` is `always` should therefore come near the target. We had no such host to measure.
