# The figures of release 0.6.0

The manual held these until 0.8.0. They were measured on builds that led to 0.6.0, unless a line says otherwise.
[Scale](../docs/scale.md) and [performance](../docs/performance.md) have the newer ones.

## Catching up

The server that catches up has 4 cores, 8 GB, 1 Gbit/s and 250 MiB/s of disk. Backlogs are generated, with uniform keys. Irregular data packs worse: expect a third more bytes.

The generator then wrote smaller changes than servers do. Real ones make about a quarter more bytes of layers. [A site of 23](../docs/scale.md#a-site-of-23) was measured with those.

| Case | Target | Result |
|---|---|---|
| A reverted server, four hours behind, saves a write | 20 s, and then 15 | 13.9, 13.8 and 13.6 s at full size. On an overloaded machine: 13.8, 27.8 and 13.4 s |
| Ten minutes behind | 3 s | 4.4, 2.2 and 2.0 s at full size: **missed** once |
| A minute behind | 2 s | 1.5, 2.04 and 1.5 s at full size: **missed** once |
| A week behind, with five such peaks | 55 s | 5.2 to 6.7 s at a tenth of the size, so about 33 s (computed) |
| In a [heal](#a-heal), a site's own backlog has crossed | 5 s | 2.9, 4.7 and 5.1 s at a quarter of the size: **missed** once |
| Its write p99 then rises by | 25 ms | Up to 170 ms for 5 s after the mount, with 4M entries: **missed** |
| A source's sign-in p99 while it supplies | At most doubles | 2.2 to 3.7 ms before and 2.6 to 4.5 ms during, with 8 cores a source |

### A rejoin

This is the time from the start of a reverted server's process, with nothing cached, until a client's first add is saved. At full size 1.3 GB of [layers](../docs/storage.md#layers) cross the link, which alone takes 11 s.
The server used 3 GB of memory. Its sources carried 3,000 writes a second, and had finished merging the backlog; at the end of a real peak, allow up to a second more.
With the changes that servers really write, merged layers have 1.5 GB. A server that has just replayed a backlog offers 2.2 GB for the few minutes that it needs to [merge them](merging-a-backlog-once.md).
Going by runs at a tenth of the size, Zipf keys would take 8 s and irregular data 18 s. The [journal](rejoin-at-the-links-speed.md) has every run.

```sh
testing/rig/run revert --work DIR --entries 40000000 --backlog 43000000
```

A server with an empty disk copies all of a peer's files: about 12 GB for 40M entries, and the journal. That copy, like a fetch of layers, goes on after a restart.

### A heal

This is the time from the end of a WAN cut until every server of a serving site shows the other's backlog. No sign-in failed in these runs, and no answer was wrong. Other work shared the rig's cores.

| Where | Entries | Backlog, and the site's own | Line | Seconds | The line's floor |
|---|---|---|---|---|---|
| The rig, three runs | 10M | 10.75M and 0.77M | 1 Gbit/s | 7.6, 9.2, 9.5 | 3.0 to 3.5 |
| The rig, one run | 2M | 2.15M and about 10,000 | 20 Mbit/s | 32.4 | 27.3 |
| Two sites of three machines, 40 ms apart, one run | 20M | 43.2M and 12,000 | 1 Gbit/s | 28.6 | 14 |

```sh
testing/rig/run heal --work DIR --entries 10000000 --backlog 10750000 --own-backlog 770000 --writes 215
```

A fetch between sites takes up to 17 connections to the source's peer port, and so [fills](filling-the-link.md) 1 Gbit/s over 40 ms within about two seconds. The runs above had one connection.
Each server needs about 15 s of spare processor time to check the layers as they arrive. To heal a four-hour cut in 60 s, the line must carry 200 Mbit/s or more. Both figures are computed.

- A site [goes on saving alone](../docs/sites.md#after-the-partition) until its own backlog has crossed. With only two sites, the one with the larger backlog does so for the whole heal.
- Each server then folds the backlog into its store in the background. At full size that takes a quarter of an hour or more, and clients wait longer meanwhile.

### Clones

In chains of three, the last clone mounted within 0.2 s of the first.

An older trial started 30 clones on the ten cores of three servers, with the lowest processor share. No request failed, sign-in p99 in the worst 5 s was 78 ms, and ten of the clones opened within 25 s.

## Regions and larger fleets, in simulation

These figures come from the [simulator](../docs/simulator.md#trials-at-scale), which counts delays of networks and disks but almost no CPU. Each is one run, and none was measured on real machines. The table may be older than 0.6.0.
The sites are in two regions, 6 ms apart inside each and 80 ms between them, and take 3,000 writes a second.

| | 320 servers in 14 sites | 1,000 servers in 50 sites |
|---|---|---|
| Write median and p99, ms | 12 and 21 | 10 and 23 |
| Shown everywhere, p99, ms | 101 | 107 |
| Copies of a change on each WAN link | 1.00 | 1.00 |
| Most links at one server, at rest | 34 | 57 |
| All serve after a power cut, s | Under 1, or under 3 with new tokens | |

The simulator takes 12 to 15 minutes to found and load the 1,000 servers on a busy machine, against a target of 10.

During a start of all servers, and for a second or two after it, each voter has a link to every server. After [500 simulated weeks](fleet-size-and-age.md#ten-years) of reverts, clones and leavers among 320 servers, a start, a rejoin and a read take at most 5% longer than in a new cluster.
On five real servers the rejoin took 22% longer, and a server that was never restarted grew from 350 to 637 MB. Both miss the target of 20%.

## Three servers

Each server had 4 virtual cores of one AMD EPYC machine, and 1M entries. Clients came over loopback, and passwords were `{SSHA}`. Each range is of three runs.
Most targets are set for 40M entries, where these trials have not been run. The last column is the argument to [`bench/serving`](../docs/bench.md#what-clients-wait-for).

| What a client sees | Result | Target | Command |
|---|---|---|---|
| Searches a second on one server, without TLS | 122,000 to 165,000 | | `rates` |
| Sign-ins a second: a search and a bind | 51,000 to 61,000 | | `rates` |
| The same as one bind by name | 82,000 to 102,000 | | `rates` |
| Searches, as a multiple of OpenLDAP 2.5's on the same cores | **2.7** at the medians | 3 | `openldap` |
| Sign-ins likewise | **2.0** | 2.5 | `openldap` |
| Sign-in p99 in the worst 5 s through a revert and a kill, behind HAProxy. None failed. | **59 to 92 ms** | 20 | `failover` |
| Lookup p99 with a cache of 32 MB | **4.4 to 8.3 ms** | 2 | `small-cache` |

In `failover` and `small-cache`, each server had 5,000 reads a second, and the three had 3,000 writes. At five times the load that its disk can carry, a server answered **75, 79** and 92% of its best rate in `disk-bound`. The target is 90%.
With 10M entries and a cache of 3 GB, one server answered 90,000 to 139,000 searches or 49,000 to 53,000 sign-ins a second. OpenLDAP was not run at that size.

## Writes

These are from `bench speed --uneven WRITES` and `bench speed WRITE_LATENCY`, on the same three servers with 100,000 entries. The machine's host was busy in the first run. The first row is older than 0.6.0.

| | Each run | Target |
|---|---|---|
| Writes a second from 192 clients | 13,000, 22,600, 21,400 | |
| Write p99 at 3,000 a second, ms | **13.5, 6.5, 5.9** | 4 |

## Wide reads

Requests that read many entries are slow, because each entry may take a read of the disk. A member is a reference, so the first read of a group looks up each member's name.
These figures are from `bench/serving wide`, with 10M entries in the page cache of a busy machine.

| Request | Result | Target |
|---|---|---|
| The first read of a group of 250,000, with a cache of 3 GB | 0.8 and **1.1 s** | 1 s |
| The same with 768 MB, which is as tight as 3 GB for 40M entries | **1.7 s** | 1 s |
| Listing 2.3M users in pages, by `ldapsearch` | 17 s | 30 s |
| The first page of a reversed sort | 17 ms | |
