# Comparing replicas while they take writes

The design says to compare digests at equal vectors. At 3,000 writes a second across 320 servers,
two servers' vectors are equal almost never, and the cluster that most needs checking is the busy one.

Options:
1. **Wait for equal vectors.** Works only on an idle cluster.
2. **A marker change at which every server takes a snapshot.** Wrong here: journals are in causal
   order, not in one total order, so two servers hold different concurrent changes at the marker.
3. **Keep a running digest in the apply path.** It costs a read of the old value for each write, on
   every replica, and it checks what the server believes it wrote rather than what is on disk.
4. **Scan, and look again at what differs.** Taken.

Hashes of a range of entries are summed into 4,096 buckets. Entries in unequal buckets are listed,
and those whose hashes differ are suspects. Then every server catches up with every other's
journal end, and the suspects are read again. If no server's hash moved, each already had all the
changes to that entry that any other had, so a difference is real.

One round is not enough. A holds nothing and B holds a new entry; A then receives the creation and
a deletion that B has not seen yet. Neither hash moved, and they differ. After a second catch-up
B has the deletion too, so an entry must stand still for two rounds. An entry that is rewritten in
every round cannot be judged, and is counted as skipped and not as equal.

The same class serves `verify` (all servers, all ranges) and the background check (one witness, one
slice a turn). Options 1 to 3 were reasoned away and not built.

The background slice was first fixed at 50,000 entries. Then `verify` took 102 s for 34 servers of
100,000 entries on two cores, which means that those servers' background checks alone would have
needed more than the two cores. The slice now sizes itself to 0.5% of the interval.

## Equal records, different names

`verify` said Identical while two servers showed an entry under different DNs. Conflicts are settled
when an entry is read, and only where the server has noted a contested name or a suspect parent. One
server had missed a note, and the hashes covered only records.

A hash now gets one more byte if the entry has lost its name, is listed in LostAndFound (an orphan,
or the cut of a cycle), or tops a hidden tree. Without conflicts that costs two searches of empty
arrays for each entry. While any name is contested, each entry's name is also decoded. Neither was timed.

These were reasoned away:
- **Hash the shown DN.** It costs a walk up the tree for each entry, a rename of a unit makes
  suspects of all below it, and one fault is reported once for each descendant.
- **Hash the notes.** They may rightly hold too much, and each server drops them in its own time.

0.5.0 hashes no such byte, and would raise an alarm over every real conflict. So the byte counts only
once the cluster's format is 4. That arrives as a journal record, which the catch-up covers.
During an upgrade that byte is left out.

## What clients are shown

It happened again: [an entry that was added twice](bugs/entry-added-twice.md) left a parent's old DN in one server's memory, and `verify` said Identical. The scan read the files, and clients are answered from
much else: the cache of records, names and terms, the remembered places of parents, summaries, kept member lists, and the indexes. None of that was compared.

| Option | Verdict |
|---|---|
| Hash each entry as an export shows it | Not built. Listing all groups reads every member at random: the rig did not finish that in ten minutes at 40M. It also empties the cache that it is meant to check. |
| Hash the indexes in key order | Not built. They rightly hold stale keys, which each server drops in its own time. |
| **Each server checks that state against its own records, and hashes what it finds amiss** | Chosen. |

Equal records, and derived state that agrees with them, make equal answers. A sound server adds no byte, so it still compares with 0.5.0, and a fault is reported at the entry that has it and not at all below.
The bytes are what is shown, not a flag, so two servers with different wrong DNs differ too. A fault is looked for again between two batches before it counts: a busy group would otherwise seem faulty in every round.

Every entry gets all the checks of memory, and its name is looked up. Its equality and member keys take a seek each, so `verify` looks those up for a random share, from all of a small directory down to one entry in 256,
and `--all-keys` for every entry. The lists of the substring indexes are not checked.

Our first version asked every layer for each name, which took 39% of the scan's time over 48 unmerged layers. It now asks the base, and the layers only if that lacks the claim. With that, and half the sample,
a scan of 4.3M such entries fell from 117 to 82 s of CPU. The new checks are about two fifths of that, and run on the three hashing threads, beside the one that reads.
