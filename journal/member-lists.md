# Member lists are kept, and patched from a log

**Problem.** A member value is a link in the member's own record, which makes an edit cost the same at any group size and a rename
free. The bill came on reading: one record for each member. `bench wide` read a group of 100,000 in 282 ms, and OpenLDAP in 29.

**Options.**
- Store the names with the group. A subtree rename would then rewrite every group. Not built.
- Keep the encoded list until the directory's group version rises. At a shift change it rises 1,000 times a second. Not built.
- Keep the list with its USN, and log the only things that can change it: member edits, renames and deletes. A read looks again at
  just the entries that the log names (chosen, `56a2d04`). Whatever renames entries that it does not touch (a moved parent, a name
  conflict) empties the log. The log is written before the batch, so a list can never be behind what another read has seen.

**Result**, side by side on a busy machine, client included: 35 ms against OpenLDAP's 48. The first read of a group, and one that comes more
than 65,536 such changes after the last, still costs the 282 ms.

**Two quadratic searches**, found by the same run. `(member=DN)` decoded all of the member's links for each group that it found:
22 ms for 1,000 groups, now 8 (OpenLDAP 8). A wide OR tested each term on each result: 67 ms for 1,000 terms, now 8 with the terms in
a hash set (OpenLDAP 58-98). A filter of 8.7 MB with 400,000 terms takes 4.2 s.

## Later: the first read, and lists that outlive the log

At a shift change the log covers a minute, so a group that is read less often was always a first read. Long lists now copy what
concerns them out of the log before it wraps, which costs no list copy. A first read fetches the members' records on several
threads while one reads the index: 121 to 144 ms for 100,000 through LDAP in three runs, against 183 to 240 before and OpenLDAP's 56 to 76.
It remains a miss. Each member is two misses of the processor's caches, and only storing names with the group would avoid them.

Adding one member took 4.0, 3.3 and 3.2 ms in groups of 1,000, 100,000 and 1M (one run, on a shared disk). OpenLDAP took 2.6 ms at 1,000
and 31 to 43 at 100,000; its run at 1M did not end in 130 s. The ratio at 100,000 follows our two fsyncs: 6, 10 and 23 times in three runs.

A `replace` of the whole list compares with the kept list, and no longer reads each member twice: 216 to 261 ms, against 438 to 689
(OpenLDAP 901 to 1,248).

## At 40M entries: pages of names

The cache holds a tenth of the records there, so nearly every member was a read of the files: 30,000 to 60,000 a second, and a whole replica has 64M.

| Option | Verdict |
|---|---|
| Sorted multi-get | Not built. Even the largest group has one user in 128, so no two members share a block |
| A stored table of names, or names in the member index | Not built. A server of 0.2.0 would take such files by a seed and not maintain them. An index key may also be stale, so the links must be read anyway |
| Sorting, as [an export](export-groups.md) does | It needs one instant and the whole directory. A search has neither |
| Names and links of 16 neighbouring IDs as one item of the cache (9e85f954) | Chosen |

Such a brief takes about 40 bytes, so all users fit in 1.3 GB of the cache that is already there, and its write protocol keeps them current: an append
drops the page. Tidying does not, or it would empty them all in a minute. Entries with a marked name, a lost parent or a cycle go the old way.

Making the pages is a pass over all entries. They are therefore used only when the records do not fit, the pages do, and a minute has seen a listed member for every 128
entries. Until the first time, writes pay nothing. We guessed 50 µs for a page and measured 150 on busy cores, because a seek reads a block in every level.
The first 10M members took 173 s, and the next 22M took 24 s, which was `ldapsearch`'s own limit. Pages are now loaded 16 at a time (b805cc09).

`bench check` now reads three whole replicas of 42M entries side by side in 534 s, on four cores each, with a `verify` of 216 s beside it. Before, it had not finished in 42 minutes. A single
 listing of a cold group is no faster than it was.

The first read of 100,000 members at 1M entries did not move: 95 to 108 ms, against 21 to 24 for a kept list. A profile gives 46 ms to the thread that reads the index
and 104 ms of CPU to the records, on other threads. Pages would not help a group that was just filled, since filling it drops them. Only building large groups' lists before anyone asks would reach
OpenLDAP's 47 ms. Every server would then pay that after each start, just when its clients return, to save one reader 60 ms once, and we left it.
