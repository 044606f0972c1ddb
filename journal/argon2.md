# Which Argon2id, and how repeat sign-ins stay fast

**Status:** partly replaced by [Real password hashes: the cost of one, and whose turn it is](argon2-roofline.md).

## The problem
Argon2id at 19 MiB and two passes costs tens of milliseconds. A shift change is tens of thousands of
sign-ins a second, and no feature should be slower than OpenLDAP, which calls the reference C library.

## Repeat sign-ins
A server remembers SHA-256(run key, stored hash, password) for checks that succeeded, in memory only. The
stored hash is part of the fingerprint, so a reset on any server needs no invalidation, and account state
is read afresh each time. Equal checks in flight share one hash, which matters when a pool of 64
connections binds as one service account just after a revert. Failures are not remembered, so guessing
stays slow. Over LDAP on four cores: 83,000 to 133,000 repeat binds/s, against OpenLDAP's 110 to 170.

Rejected: storing a fast hash beside the slow one (it weakens what is stored), and upgrading `{SSHA}` values at
sign-in (a write for every first sign-in after a migration, and 25 ms for each on each server).

## The library
Measured on a busy shared machine, in one JVM, alternately, three rounds.

| | One thread, median ms | Four threads on four cores, hashes/s | Commit |
|---|---|---|---|
| Bouncy Castle 1.87 | 32 to 39 | 100 to 117 | 49d0498 |
| The same with a reused block pool | not measured | 87 to 117 | |
| Password4j 1.8.4 | 33 to 50 | not measured | |
| libsodium 1.0.20 | **19** | 86 to 97 | 82e830f |
| Reference libargon2 | 24 to 25 | **138 to 167** | 2188503 (chosen) |

I chose libsodium from the first column, and over LDAP it was no better than Bouncy Castle: 93 to 100 first
sign-ins/s against OpenLDAP's 133 to 167. I blamed the pool, which had three threads for four cores. With
four it was worse: 53 to 76 against 115 to 130. Process accounting showed why: 11 ms of each hash was system
time, against none for OpenLDAP, and eight clients kept only two cores busy. libsodium maps, fills and unmaps
its memory for every hash, and the threads of one process evidently queue for that. The reference library uses
malloc, which keeps the memory. The second column, which I should have measured first, settled it.

Over LDAP the final version was not separable from OpenLDAP's noise on that machine (46 to 72 against 47 to 94 a second, at a
load of over 40). It is the same code as OpenLDAP's, so a tie is what to expect for first sign-ins.

The library comes from the `argon2-jvm` jar and is called through the foreign function API, without JNA. It
also keeps 19 MiB a hash off the heap. `{CRYPT}` goes to the system's libcrypt in the same way, because no
Java library that I know of reads yescrypt, which Debian now writes by default.

## Both libraries
"The same code as OpenLDAP's" was wrong. A password change took 46 ms against OpenLDAP's 28 on an idle machine. We first
suspected page faults in each new thread's arena, but counting them showed none after the second hash. The library in the
jar is simply a slower build than Debian's. Hashes a second in one JVM on four pinned cores, two alternating rounds:

| | One thread | Four threads |
|---|---|---|
| The jar's libargon2 | 20, 21 | 96, 99 |
| Debian's, which OpenLDAP calls | 31, 22 | 91, 82 |
| libsodium | 35, 32 | 78, 92 |
| libsodium for one hash at a time, and libargon2 for the others (f4e6d0a, chosen) | 39, 31 | 94, 100 |

A lone hash is the usual case, and it is the one in the main number: the first bind after a revert. The price is a second
library of 450 KB. Both now compute only the raw tag, the string format is read and written in one place, and a test holds
their tags equal. Not built: more lanes, which would weaken the hash; the system's library, which an unpacked archive
cannot count on; and the Vector API, which is slow until it is compiled, just when a reverted server needs it.

Since then libsodium has been given memory that it keeps, and is the only library; wrong passwords are remembered too. See [argon2-roofline.md](argon2-roofline.md).
