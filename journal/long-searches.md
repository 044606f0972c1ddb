# Long searches

**Status:** partly replaced by [A large tree delete as one small change](hiding-a-tree.md).

`bench wide` had no AND of common values, no unindexed search, no listing and no range. Adding them found gaps far worse than the ones
that we knew. The figures are milliseconds through LDAP at 1M entries, with the server and the client on 4 reserved cores each of a busy
machine: the median and range of three runs, taken in turn. "Before" is 00a0859 and "after" is d77fc39.

| | OpenLDAP | Before | After |
|---|---|---|---|
| `(&(objectClass=…)(sn=…)(givenName=…))`, about 260 found | 5.5 (4.7–5.5) | 273 (241–308) | 6.0 (5.0–18) |
| `(mail=*infix*)` | 0.56 (0.49–0.76) | 1.0 (0.92–1.3) | 0.33 (0.32–0.45) |
| `(mail=*suffix)` | 0.46 (0.45–0.51) | 1.2 (1.1–1.3) | 0.31 (0.27–0.37) |
| The first 50 of `(uid=*)` | 0.78 (0.76–0.85) | 75 (44–85) | 6.7 (6.6–7.1) |
| Unindexed, one site of 57,000 | 178 (171–210) | 297 (258–373) | 97 (92–107) |
| Unindexed, everywhere | 2,543 (2,449–2,818) | 2,236 (2,208–3,325) | 977 (965–1,069) |
| One site in pages | 1,181 (1,062–1,378) | 651 (606–656) | 524 (523–585) |
| A whole replica, s | 16.5 (14.0–18.1) | 13.5 (12.5–14.0) | 7.7 (7.6–10.4) |

(Since then: [the first few](first-few.md).) On an idle machine OpenLDAP's unindexed scan was much faster, and won: 935 against our 1,267 (one run). A presence filter now estimates
its range from 768 keys before it reads any more (4e61f94), which gave 1.2 to 1.6 ms in the store alone and is still a miss.

## AND reads only what pays

An intersection read every term to its end, so 800,000 objectClass keys were read to confirm 260 candidates, after a first plan had
been thrown away. In the store alone: 206 ms. Now the sparsest term proposes, and another is read for at most 8 keys a candidate,
which is about the price of checking the entry. That gave 8.4 ms. A budget needs no statistics and cannot be more than twice as
dear as the better choice; an estimate from ID density would be misled by the huge gaps between runs' IDs.

The rest was RocksDB's iterator, at 0.3 to 0.5 µs a key, against OpenLDAP's lists in mapped memory. Long lists are now cached: 2.8 ms.
Removing them from the cache on each write would have doubled the apply thread's cache work for index keys. Instead the cache key
includes a version from a small table that the writer bumps, and old copies age out. Terms share the table's 65,536 slots, so at
3,000 writes a second a copy should last some seconds (by arithmetic); a term that is not asked for in that time costs what it did.

## Substrings

We expected decoding to dominate, and matched lists against a bit set without decoding them, skipping pieces that had removed
nothing so far. Through LDAP it made no visible difference. The profile then showed over half of the time in sampling each piece's length
to rank them. In the store alone, for a suffix: 430 µs at first, 114 with the samples kept, 51 with the lists cached. Through LDAP it still
took 0.72 ms at the middle step, against 0.27 for a prefix, and most of that gap went when the hand-off to the search pool and back did. So up to 2M entries
an infix now runs on the network thread, within a budget of about a quarter of a millisecond.

## Scans use free cores

A scan cost 2 to 6 µs an entry, by how busy the machine was, more than half of it inside RocksDB, so no tuning of ours could reach OpenLDAP's 0.9 to 2.9. Reading
imported IDs from the cache would only help a directory that fits in it. Batches of candidates are instead read and tested in
parallel, whether they come from a scan, a walk or an index. It is fork and join, without read-ahead, so a parked search still holds
nothing that runs or needs closing. It saves time and no CPU.

The parallel test goes through the caller's access rules. Testing the bare filter first looked safe, since it can only pass too much, but a filter
that tests `userPassword` and then does something slow would have let anyone read a hash by timing.

## A walk that neither misses nor repeats

A walk goes by name, and a rename could carry an entry across its position.

| Option | Verdict |
|---|---|
| A RocksDB snapshot for each search | A parked search would hold native state, and pin files for as long as its client likes. |
| List the scope's IDs first, with one iterator | Exact, but a browser that wants 50 of 3M children would wait for all of them. |
| An index of children by ID | A new index on every server, and a migration. |
| Remember what was given, and at the end visit what was renamed meanwhile | Chosen. The set takes about a bit an entry. If over 8,192 renames overflow their log, the walk goes over its names again. |

## Tree delete stays in steps

One change for a million entries would stall every replica. Hiding the subtree first by a move would be atomic for searches, but
not for member values, for servers of the last release, or after a crash between steps. What made a half-done delete *likely* was a
refusal: rights were checked step by step. They are now all checked before the first.

## At 10M and 40M entries

`bench wide` had not finished at 10M, and we suspected a search. It was the benchmark, which made an SDK entry of every user on one thread before its first request, and printed
nothing until its last. It now works out its answers on all cores, and names each request as it goes.

Selective requests stay at a few milliseconds. Those that read many entries cost a block each, 45 to 60 µs of CPU of which about half is unpacking, and we found no way round that within the disk budget.
Two things were waste:

- The first read of a group of 250,000 took 10.9 s at 10M entries. Its size alone passed for heavy listing, so the server summarized every entry. Only the start of each group counts now.
  We did not repeat it at 10M. At 40M, with a cold disk, it takes 7.6 s.
- Member lists were read on the common pool, whose two or three threads each waited for the disk. They now have sixteen; the 7.6 s is with those, and we have no figure without.
  Giving them to a search's batches too ("Keep more reads in flight for a large group or a long search") showed nothing, and was undone: AND NOT took 26 s against 24, though from a colder page cache.

Not done: a sort reads every match before its first page, which took 11 s for 570,000 entries and is refused above a million. Walking the sort key's index would give the first page at once.
A long search also leaves about half of four cores idle, because nothing reads its next batch while the client takes this one.
