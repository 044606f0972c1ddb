# The figures of serving up to release 0.5.0

The manual held these until the store and the rules for leases were replaced. "This release" is 0.5.0.

## Sign-ins with Argon2id

The next trial reverts one of three servers, while nearly every sign-in and reset costs a hash. Each server has the load of one among 320.
The servers had 4 pinned cores each on one quiet 32-core machine, and clients came over loopback without TLS.
They ran release 0.4.0, whose hashes took half as long, so expect longer waits.

```sh
./ratchet bench revert --passwords argon2id --uniform --entries 200000 --writes 28 --reads 1875 \
    --seconds 6 --warm-up 8 --sessions 192 --cpus 0-3/8-11/16-19
```

| Sign-in (search, bind, groups) | Best of three runs | Worst | Target |
|---|---|---|---|
| Refused or failed | 0 | 0 | 0 |
| Median, ms | 19 | 19 | |
| p99, ms | 37 | 45 | 62 |
| p99 in the worst 5 s, ms | 41 | 52 | 62 |

The same load on three [separate, busy machines](#sign-ins-through-a-revert-and-a-kill), over StartTLS and through a revert and a kill, failed no sign-in. In that one run, p99 was **182** ms,
and **449** ms in the worst 5 s. The target is set for 40M entries, where this trial has not been run.

## Searches from the cache

One server had 100,000 entries, all cached, and 4 cores of an 8-core virtual machine. It took turns with release 0.3.0, in runs of 3 s.
Each figure is the mean of twelve runs. The target is to stay within 5% of 0.3.0.

| Searches a second | Machine | This release | 0.3.0 | Ratio |
|---|---|---|---|---|
| One at a time on each connection | First | 246,000 | 252,000 | 0.98 |
| | Second | 232,000 | 241,000 | 0.96 |
| 16 pipelined | First | 714,000 | 729,000 | 0.98 |
| | Second | 651,000 | 694,000 | **0.94** |

At a steady 20,000 reads and 300 writes a second, the median lookup took **0.21** ms against 0.18 on the first machine, and 0.24 against 0.24 on the second. Those are means of six runs.

## Sign-ins through a revert and a kill

Three servers held 40M entries (12 GB of files). Each had 4 cores, 8 GB of memory, a heap of 3 GB and `cache-size = 3G`. Clients used StartTLS.
One server was reverted and lost its page cache, and later another was killed. Each row is one run.

The target is 10 ms more than three bare round trips, and twice that for the reverted server, at 5,000 reads a second on each server. **Every run missed it.**

In the first table each server had a virtual machine of its own, with 1 Gbit/s and 250 MiB/s of disk. Their hosts were busy, and their network took a core
of each. A bare round trip's p99 was 9 to 114 ms.

| Keys | Reads a second a server | Writes a second | Clients return | Sign-in p99 in the worst 5 s, ms | Failed sign-ins |
|---|---|---|---|---|---|
| Uniform | 2,500 | 300 | Over 15 s | **913** | 0 |
| Zipf, on 3,000 IOPS | 2,500 | 300 | Over 15 s | **598** | 0 |
| Uniform | 2,500 | 300 | At once | **1,262** | 0 |
| Zipf | 2,500 | 300 | At once | **9,241** | 0 |
| Uniform | 2,500 | 3,000 | At once | **13,435** | 0 |
| Zipf | 5,000 | 300 | At once | **15,270** | **5,718** |
| Zipf | 5,000 | 3,000 | At once | **15,335** | **15,590** |

At 2,500 reads and 300 writes a second, a second without a fault had a p99 of about 20 to 280 ms. In the last four runs at least one server was overloaded before any fault.

In the second table all servers ran on one quiet 32-core machine, with no limit on memory or disk. They carried 5,000 reads a second each, and 3,000 writes.
Clients returned at once, and no sign-in failed.

| Keys | Sign-in p99 in a second without a fault, ms | In the worst 5 s, ms |
|---|---|---|
| Uniform | 23 to 169 | **5,046** |
| Zipf | 15 to 30 | **3,408** |
| Zipf, again | 13 to 30 | **2,982** |

## Writes

[The journal](figures-of-0.5.0.md#two-sites) has write latency and throughput with two sites. In a single site, the target for write p99 is 20 ms, and it was missed on the same kind of machines.
Each row is one run of 10 or 15 s.

| Servers | Writes a second | Reads a second | Median, ms | p99, ms |
|---|---|---|---|---|
| 3 | 215 | 3,000 | 8.8 | **24** |
| 3 | 3,000 | 3,000 | 17 | **46** |
| 23 | 215 | 14,000 | 40 | **128** |
| 23 | 1,500 | 14,000 | 43 | **78** |

A bare round trip had a median of 2 ms and a p99 of 8 to 11 ms. A write waits for the slowest server of its site, which first waits for its own witness.

## Reads beside OpenLDAP and 389-ds

These figures are from a plain UnboundID client with 64 threads (`bench speed SEARCH_PLAIN_CLIENT SIGN_IN_PLAIN_CLIENT`). Each server had 4 cores, and OpenLDAP was 2.5.13.
Each is the median of three runs, taken in turn. The runs with 1M entries were on a 32-core machine, beside another trial.

| | Ratchet | OpenLDAP | Ratio | Target |
|---|---|---|---|---|
| 1M entries, searches a second from 5 to 10 s after a start | 73,700 | 37,900 | **1.9** | 3 |
| The same in the next 5 s | 105,300 | 43,700 | **2.4** | 3 |
| Sign-ins a second from 5 to 10 s after a start | 29,700 | 23,800 | **1.2** | 2.5 |
| The same in the next 5 s | 51,000 | 24,400 | **2.1** | 2.5 |
| 10M entries in about 2 GB, searches a second | 29,000 | 24,800 | **1.2** | 3 |
| The same, sign-ins a second | 17,600 | 18,300 | **1.0** | 3 |

With 10M entries the client had only 4 cores, of the same 8-core virtual machine, and the disk was fast.

The rest of this section was measured with release 0.3.0 and the lighter client of `bench`, and has not been repeated.

The machine was an idle KVM guest with 32 AMD EPYC vCPUs and ext4. Each of three servers had 4 pinned cores and 1M entries, and the load had
8 other cores. Reads used 64 connections to one server, and passwords were `{SSHA}`. The peers were OpenLDAP 2.5.13 and 389-ds 2.3.1.

```sh
SEED=8641 SECONDS_EACH=4 WARM_UP=2 bench/side-by-side /tmp/r ratchet ./ratchet import warm speed uneven
```

Without arguments, the script says how to put a peer through the same steps. Each case ran for 4 s after a warm-up. Where a case was repeated,
the table has the median of three runs, and of their three ratios. Repeats differ by up to 30%, so a ratio within that of its target is undecided.

| | Ratchet | OpenLDAP | 389-ds | Ratio to OpenLDAP | Target |
|---|---|---|---|---|---|
| Searches a second, one at a time | 173,000 | 55,100 | 22,600 | **2.9** | 3 |
| The same with Zipf keys, one run | 192,000 | 58,600 | | 3.3 | 3 |
| Searches a second, pipelined | 665,000 | 72,600 | 26,600 | 9.2 | 3 |
| Sign-ins a second (search, bind) | 84,200 | 32,200 | 11,500 | 2.5 | 2.5 |
| The same, each on a new connection | 18,100 | 6,600 | 8,300 | 2.7 | 2 |
| The same, with StartTLS | 6,200 | 3,300 | | 1.9 | 1.5 |
| Import on 4 cores, s | 9.8 | 40 | 121 | **4.1** | 5 |
| On disk after the import, MB | 347 | 1,883 | 1,729 | | |

- **Lookup p99 missed its target of 2 ms.** It was **4.8 ms** at half the flat-out rate, beside 3,000 writes a second. That load leaves under half a core
  spare, so lookups queue behind compaction and the collector. Size servers well below half load.
- **The imports differ.** Ratchet builds about 20 equality and 6 substring indexes. OpenLDAP's time is for 6 equality indexes.

## Less common reads

### At 40M entries

These are from single runs of `bench wide`, on one of the separate machines [above](#sign-ins-through-a-revert-and-a-kill), with the client on another.
A round trip took about 2 ms. Requests that read many entries are slow, because each entry takes a read of the disk.

| Request | ms |
|---|---|
| A user by number, a user's groups, or a group by number | 5 to 7 |
| Prefix, infix or suffix | 2 to 5 |
| An address book's search while typing | 12 |
| Changed since a time | 12 |
| Nested groups, by the in-chain rule | 6 |
| A range of 1,000 `uidNumber` values | 28 |
| The first 1,000 of a site's entries | 93 |
| OR of 1,000 uids | 203 |
| A group of 250,000, first read | 7,600 |
| The same again | 141 |
| AND of common values, about 10,000 found | 1,270 |
| AND NOT, about 470,000 found | 24,000 |
| A site's 2.3M users, in pages | 158,000 |
| Unindexed, everywhere | 49,000 |

With 10M entries in the page cache of a busy machine, that group's first read took 2.3 to 4.1 s, and a site's 580,000 users in pages 4.6 s.

Listing all users or all groups was not timed at these sizes. At 1M entries, the first sorted page of 800,000 users took 7 to 14 ms.

### Beside OpenLDAP, at 1M entries

These figures were taken with release 0.3.0, and have not been repeated.

The machine and the directory are those of that release's [comparison](#reads-beside-openldap-and-389-ds). Each figure is the median of one second's repeats on one connection, in one run. Ratchet had just started,
and OpenLDAP was warm. OpenLDAP had sorting, the indexes that the script adds, and no memberOf overlay. Here bold means slower than OpenLDAP.

```sh
SEED=8641 bench/side-by-side /tmp/w ratchet ./ratchet import wide tools
```

| Groups | Ratchet, ms | OpenLDAP, ms |
|---|---|---|
| A posixGroup | 0.28 | 0.33 |
| A group by number | 0.30 | 0.40 |
| A user's groups | 0.26 | 4.4 |
| One person's 1,000 groups, by `(member=DN)` | 3.9 | 9.4 |
| The same by `memberOf` | 0.83 | |
| Nested groups, by walking up | 1.9 | 25 |
| The same by the in-chain rule | 0.41 | |
| A deep chain of groups, by walking up | 19 | 24 |
| The same by the in-chain rule | 0.74 | |
| A new group of 100,000 members, first read | 109 | 112 (41 in another run) |
| The same group after an edit | 27 | 52 |

| Searches | Ratchet, ms | OpenLDAP, ms |
|---|---|---|
| Prefix | 0.24 | 0.34 |
| Infix | 0.31 | 0.43 |
| Suffix | 0.28 | 0.33 |
| One typed letter | 0.61 | 0.87 |
| Part of any name | 0.62 | 1.9 |
| An address book's search while typing | **1.1** | 0.70 |
| OR of 1,000 uids | 15 | 150 |
| AND of common values | **4.7** | 4.0 |
| AND NOT | 82 | 104 |
| A range of `uidNumber`, which OpenLDAP did not index | 12 | 1,403 |
| One `uidNumber`, likewise | 0.31 | 894 |
| Changed since a time | **2.0** | 1.4 |
| Changed between two times | 1.6 | 4.9 |
| Unindexed, in one site | 98 | 99 |
| Unindexed, everywhere | 844 | 958 |

| Lists | Ratchet, ms | OpenLDAP, ms |
|---|---|---|
| A sorted search | 116 | 172 |
| A site's first sorted page | 189 | 190 |
| A site's users, in pages | 880 | 1,396 |
| A site's users, at once | 362 | 419 |
| Browse the sites | **0.44** | 0.30 |
| Browse one site | **25** | 11 |
| The first few of a list | 0.64 | 0.86 |
| The first few of a presence filter | 0.68 | 0.92 |
| The first few devices | 0.31 | 1,544 |
| All users | **22,700** | 15,100 |
| All groups | 324 | 362 |
| All groups with their members | **2,070** | 811 |

| Tools | Ratchet, s | OpenLDAP, s |
|---|---|---|
| Export | 4.5 | 5.2 |
| Read three replicas over LDAP | 19 | 41 |
| Compare them with `verify` | 3.8 | |

A member is a reference, so the first read of a group looks up each member's name. The causes of the other slower figures are not known.

The [journal](figures-of-0.3.0.md) has each run of 0.3.0, with its writes and reverts.
