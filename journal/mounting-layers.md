# Catching up by mounting a peer's layers

**Status:** partly replaced by [One transfer for layers and seeds](one-transfer.md).

## The problem

Four hours behind at 40M entries, a reverted server saved a write after 66 to 83 s, against a floor of 12. The replay's profile was flat, and writing its output took 25 s by itself.
There were also four ways in for a backlog: packed blocks at the gate, relays of those, staged rounds for a serving site, and the sweep for a disk older than the journal.

The store now keeps its changes in layers that are valid on any server. This entry is about what the protocol does with them.

## The design

An **offer** is a list of layers, and every origin's head at one point of the source's journal. It names no receiver, so it can be passed on.
A **mount** is one journal record with the files' names, each origin's new head, and the control records. The store gets it in the journal's order, like any batch.

| Step | What is promised |
|---|---|
| Asked, fetched, readied | Nothing. A crash, a new token or a better source drops it. |
| Journaled and synced | The server holds the changes, confirms them, and offers the files. |
| Applied | Clients see all of it at once. |

## Why it is safe

1. **No effect without its cause** (`mount-whole-prefix`, for `journal-in-order`). A prefix of any journal is closed under causes, and so is a union of such sets. The receiver checks by itself that its heads and the layers' spans chain up to
   every head of the offer. It then holds its old set and one whole prefix of the source's journal, which is what a pull to that point would have given. So the vector means what it meant.
   Within a mount there is no order, but nobody can see part of one. Control records are [sorted so that causes come first](bugs/a-mount-takes-control-records-out-of-order.md).
2. **`show-only-witnessed`.** A mount is applied under the same rule as a batch. A stream sends only its heads, and the puller goes past them only if it holds them. So a witness's confirmation still means that it holds every change.
   For this reason a layer need not hold only saved changes, and a server at its gate may supply one.
3. **It can supply others** (`mounts-stay-on-offer`). Until the store has a mount, the server passes on the offer that it took. Whoever holds its journal up to the mount can use that. Afterwards its store offers it.
   Without the first half a serving server would wait for witnesses that wait for it.
4. **`trim-by-majority`.** A mount is a stretch that the journal cannot stream, with no vote. But its layers stay until the journal is trimmed past it, which takes the vote. So whatever follows a server's trim point
   it can give, by stream or by layers, as before. A whole copy is refused if it lacks one of this disk's mounts, and the other side then fetches that first.
5. **Its own saved writes.** A mount only adds. No file is replaced, so the graft, the switch and `sweep-needs-journal` have nothing to do here. Its lost writes come back as any origin's do.
6. **Deleted entries.** A layer that overlaps what is held may bring an old value again, but it brings the later delete with it or the store has that. The [store](../docs/storage.md) answers for this.

## A USN stays a count

The first plan gave a mount one USN. But a repair relies on the last USN being the number of changes held: it proves that two journals are equal by it, and refuses a copy with fewer. With one USN a mount, a server that had replayed could never be repaired from one that had mounted.

| Way to count | Finding |
|---|---|
| Add up the layers' own counts | The first layer overlaps what is held by an unknown amount. |
| The source's USN, plus what only the receiver has | It walks the receiver's journal, which in a heal has 43M changes, and it fails where two mounts partly cover each other. |
| **Each origin's count, beside its head in the vector** | Chosen. The difference is exact and costs nothing. |

Summaries before format 4 have no counts. A run therefore states its own in each presence record, and a server mounts nothing of an origin that it has not counted. So a snapshot from before the upgrade replays or re-seeds.

## What else was considered

| Option | Why not |
|---|---|
| Stage a second disk with the layers and the source's summary, and switch, as the sweep did | It needs no new record. But it restarts the run, so it cannot heal a serving site, and two sides that have both trimmed still cannot meet. |
| A leader for a site's heal | Each server says what it is fetching and whether it is ready. That is enough, and no leader can be lost. |
| Two slots at a source | Each receiver gets half the link. With one, the second takes the files from the first at the full rate. |
| Rely on TCP over the WAN | It fills the line's queue, ahead of the confirmations that writes wait for. The receiver returns credit, and the sender uses the window that packed blocks had. |

## What the simulator found

With thresholds of a few changes, a seed mounts about seven times.

- **A ring.** A relay lost its source and asked the server that was fetching from it. Both waited for ever. A server that gives up a fetch now withdraws it from its borrower.
- **Two replays.** A source that is in a bulk replay cannot seal. Two such servers each waited for the other's layers, and each held its replay open for them. A busy answer of that kind now sends the asker to the journal.
- **Readers of the journal.** Two that were written meanwhile ran into a mount. `Mount.changes()` throws, where an empty list would have hidden that.

Reading found two more. Merging two layers with a gap between them gave one span that claimed the gap. And fetches could go on for ever without gaining on the writes, so a second one of about the same size gives way to a replay.

## What it costs

- A layer comes whole, so a server fetches some that it holds. Over a WAN it replays if that would be over half.
- A site's writes that wait for its own backlog also wait for the dial of the files' connection. At first they waited for a pull, an ask and the dial in turn: 254 ms in the simulator, at a round trip of 40.
  Now the two USNs stand in for the pull, and the dial begins with the ask.
- A fetch goes on where it failed, but not across a restart of the receiver.
- Mounted changes are not in that server's journal, so its history has a hole there, as after a trim.
- A disk older than the kept layers now takes a whole copy. The sweep reached back for a tombstone's lifetime.
- Sites of 0.5.0 and of this release exchange a backlog only by the plain pull.

## The first measurement

4M entries and 4.3M changes behind, on a host with a load of 130 to 150, so only sizes and CPU times mean much. The offer was 164 MB in 21 layers, and the server wrote 179 MB.
The link was done after 4.1 and 6.0 s, for about 0.9 s of CPU in the network and fetch threads. But the add was saved only after 13.2 and 22.3 s: the store's check of the layers' names took 12.6 to 15.3 s of CPU.
We had expected the link to be the limit. The store has since stopped checking the names of deleted entries.

That run also showed that a source stayed taken, and could still fail the fetch, while the store readied the files. It is now released when the last one is synced.
