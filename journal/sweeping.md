# Sweeping: latest values for a disk that is older than the journal

**Status:** replaced by [Catching up by mounting a peer's layers](mounting-layers.md).

## The problem

Servers are reverted weekly and the journal keeps six hours, so the usual revert was a copy of everything: 22 GB at 40M entries, and
twice the disk. An early design merged states in place of that copy, and was dropped. It skipped changes, revived
deleted entries after a half-finished merge, and made servers merge from each other without end.

## What we built

A sweep is only a cheaper way to build the staged copy. The graft, the switch and the gate are those of any re-seed.

1. The server links a checkpoint of its own store, and sends the heads of what that holds.
2. The first source takes a checkpoint. Its applied USN is the *base*.
3. Each helper waits until it shows the base, and takes its own.
4. The first source waits until it shows those, and then sends its summary and journal.
5. The sources share out 128 ranges of IDs. A failed source's ranges go to the others.
6. The core checks that the journal is the base's and reaches every checkpoint, grafts its own changes, and switches.

The new store counts as applied up to the base and holds parts of later changes, just as a crash in a bulk round leaves one. The gate
replays those. Values arrive as `Op.Merge` and take the ordinary bulk path, so indexes, names and conflict rules have no second copy.

| Not built | Why |
|---|---|
| Merging into the live store | A crash leaves values that no journal explains, and every reader of the vector must then know that. Hard links make a second store free. |
| Leaving the journal out, and counting swept history as trimmed | That is a trim without the voters, and the next reverted server could not replay from this one. The price is up to 3 GB at the peak rate (computed). If the disk or the link demands it, begin at a point that the trimmer has had agreed. |
| Choosing by the source's USN on each record, as Active Directory does | After one sweep a store has USNs of two journals. With weekly reverts, every source has been swept since the snapshot. |
| Sending whole entries | Simpler, but half of all entries have changed after 12M changes. |
| Treating absence as deletion | The dropped design's fault. |

## What stamps do not tell

Filtering by stamp is exact only for what has a stamp of its own. We went through the record field by field.

| Field | Rule |
|---|---|
| The creation | Goes with the name. Whoever lacks the add lacks every later name. |
| The modification time | A change that lost every conflict still leaves it. It is sent unless a held stamp explains it. |
| A group's time and kinds of member | Always sent, unless the group is as imported. That was 65,000 small values in our trial. |
| Marks, cancelled deletes, condensed removals, erased tombstones | Always sent. An erased one is not dated anew, or sweeps would keep it for ever. |
| A deleted group's parked links | Read from the same checkpoint as the member's record, since the janitor moves them between the two. |
| Vacated DNs | They have no origin, so all are sent, and they are never purged. This part grows with the directory's age. Digests by version would bound it. |
| Purged tombstones | A store keeps each origin's newest purged delete, and refuses a server that lacks one. A format 1 delete has no stamp, so its ID is kept for good, and sent. |

One gap is known. If schemas spell an attribute's name in two cases, a lost edit can decide the spelling, and is not sent.

## What the tests found

- The simulator checks at each switch that the store lacks nothing up to the base and holds nothing outside the journal. One seed in
  12,000 failed after session tokens had gained a second point, in another site. It passes now that a sweep waits for the exact point only.
- With a retention of 5 s, sources trimmed past the journal that they had just sent, and a second sweep followed. A server now puts off a trim while a peer holds one of its slots.
- The values borrow the USNs between the store's and the base, since the change log is keyed by USN. A server that was three changes behind ran
  out of them and copied everything. The last USNs now take as much as memory allows. A server with more changes than its source still copies.
- On real processes under 400 writes a second, 22 sweeps each met a kill, a pause, a cut or a revert of the server or a source. In a few the fault came after the
  sweep's end. No promise broke, and `verify` found the four servers identical. A frozen source holds a sweep up for 10 to 15 s.

## Numbers

2M entries, 1.8M changes of the shift change's mix behind, uniform keys. Four servers shared 12 cores of a machine at a load of 50 to 100,
with idle sources, warm files and almost no journal. Only the sizes and CPU times are worth much.

| | Sweep | Whole copy |
|---|---|---|
| The reverted server's disk at its peak, from 664 MB | 797 MB (a fifth more) | 1,880 MB, from 797 |
| Values merged | 1.14M | |
| Time for the transfer, s | 4.0 (sources just started), 3.1, 3.1 | 1.7, 2.2 for 1.08 GB on loopback; 9 at 1 Gbit/s (computed) |
| CPU of the three sources together, s | 23 (just started), 14, 13 | |

Decoding was two thirds of a source's samples, so a record whose stamps are all held is now passed over undecoded. Before that the sources
took 22 to 29 s and the transfer 6.8 to 9.5 s, but the machine was busier then, so the gain is not isolated.

Twenty times this trial would take 260 core-seconds at the sources, or 29 s on their nine threads, and 60 s if the whole time scaled.

## On separate machines

The rig of [a minute behind](minute-behind.md): 10M entries (2.8 GB), 11.3M changes behind, 6.8M values, almost no journal, and a site with two sources.

| Sources | Start to a saved add, s | The server's CPU, s | Extra disk |
|---|---|---|---|
| Two, idle | 31.3 | 84 | 916 MB, a third |
| The same, with rounds of a quarter of the size | 30.6 | 83 | The same |
| One, under 1,500 writes and 5,000 reads a second until the last 20 s | 160 | 129 | 933 MB |

At 40M entries that is about two minutes (computed), so **both targets are missed**. The server's cores were three quarters busy, at 12 µs a value. Each value is decoded and encoded
on both sides, though most could pass as bytes. Smaller rounds, meant to overlap the sources' work with the server's, gained nothing and were not kept.

The last row had two causes. The sources had just taken 9M changes and had no idle core, so the sweep's nice threads got a tenth of one each. That is as intended, since clients go first.
And the second source was not used. We take it that its answer came later than the 100 ms that a sweep waited. It now waits a second, and also for links that are still being made. That was not run on the rig again.

A sweep used to check only that its journal fitted. It now also allows 80 bytes for each change behind, up to a third of the store, and stops if `min-free-space` is reached after all.

## A sweep that never began

One seed in a million, 917195, left a server at its gate for good. It had pulled part of a backlog on the bulk path when its source trimmed, so it asked for a sweep. A sweep waits
until the store has applied what the journal held at the start. The store was holding those changes for a fuller round, because another peer still announced a backlog, and nothing
pulls a backlog while a copy is asked for. Each part was right alone. Now the journal is expected to end where it is for as long as a copy has a source, which ends the round.
