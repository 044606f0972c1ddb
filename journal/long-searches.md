# Long searches

`bench wide` had no AND of common values, no unindexed search, no listing and no range. Adding them found gaps far worse than the ones
that we knew. The figures are milliseconds through LDAP at 1M entries, server on 4 cores, one run each on a busy machine; a repeat can
differ by half. The "before" column ran on shared cores, and is higher for it.

| | OpenLDAP | Before | After |
|---|---|---|---|
| `(&(objectClass=…)(sn=…)(givenName=…))`, about 260 found | 3.8 | 770 | 4.2 |
| `(mail=*infix*)`; `(mail=*suffix)` | 0.34; 0.28 | 2.7; 3.2 | 0.27; 0.26 |
| Unindexed, one site of 57,000; everywhere | 204; 2,915 | 596; 4,310 | 110; 1,048 |
| One site in pages | 974 | 1,559 | 385 |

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

A scan cost over 4 µs an entry, more than half of it inside RocksDB, so no tuning of ours could reach OpenLDAP's 1.6 to 2.9. Reading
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
