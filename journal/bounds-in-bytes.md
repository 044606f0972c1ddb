# Bounds in bytes of heap

**Problem.** Queues, batches and caches were bounded by count, and were sized with entries of 700 bytes in mind. Photos and large groups are ordinary in a hospital, and each
such bound was a way to end a server. Where the work was already in the journal, it ended the server again at every start. The files in [bugs/](bugs/) tell each one.
This page has the decisions. Only the chosen designs were built, so the rejected ones have estimates and no measurements.

## The cap on a change

32 MiB and 500,000 parts, on every server. Bytes alone are not enough: a member by reference is about 10 bytes in a change and several hundred while it is checked or applied.

A cap that lets a change be applied as one batch in a heap of 512 MB would be about 150,000 members, by a count of the objects involved. It would have refused requests that 0.4.0 took on
larger servers, and it would not have helped with an undelete, which is tiny, or with a change that 0.4.0 has journaled. So large changes are applied in slices, and the cap bounds
only what must be whole: the payload, and one decoded operation.

## Slices that show at one instant

| Option | Why not |
|---|---|
| Write each slice as it is made | Readers would see half of a write, and a checkpoint could hold half. |
| Write ahead what cannot be seen yet | It works for an add and an undelete, whose group is not live yet. It does not for a modify. |
| Keep the encoded slices on the heap | The batch, its growth and its copy for RocksDB are about as large as the objects that they replace. |
| **Gather them in RocksDB's own write batch** | Chosen. It is outside the heap and is written at once. The cache's list of written keys would be as large again, so the cache is emptied, as for a bulk round. |

The cost is a cold cache after each change of over 32,768 parts, and the batch's size in memory outside the heap for a moment.

## Rounds

A round's cost shows only when its blocks are unpacked. Unpacking them on the replica's thread, to end a round at the right place, would slow every catch-up for the sake of a rare one.
A count of parts in each block's head would need a new format, and would be missing from old journals. So the workers count as they sort, and give up a round that passes its bound.
Giving it straight to the live path would make one large photo slow down three million small changes. Halving finds the heavy stretch, and sorts what lies beside it again at each level.

## What waits for confirmation

The first idea was to admit no more from peers while the unconfirmed tail is heavy. Two servers that are each other's witnesses would then both wait for ever. Admission waits only for the
server's own disk, and the write checks' tail drops itself when it is too large. Writes then start again once all of it is shown, which also stops a server's own clients from
filling the journal's queue behind a stalled disk.

## Left as it is

- TLS state lies outside the heap, and the limit on connections bounds it. A search's plan is not charged while it is being made; only as many are made at once as there are threads.
- Vacated names of format 2, the IDs of deletes of format 1, the addresses of servers and retired runs are never freed. Each is evidence against a server that comes back from an old snapshot,
  which may be of any age, and each is some tens of bytes.
- A long value in an attribute with a substring index takes memory for each different piece of three bytes. Megabytes of random text in a `cn` have not been tried.
