# One transfer for layers and seeds

## The problem

Layers came with a transfer of their own: credit for each piece, a window that keeps a WAN's queue short, relaying, and a retry that goes on where it failed. Seeds still had the older one, with a sender, a receiver and a pool of writers.
So a seed over a WAN filled the line's queue ahead of the confirmations that writes wait for, and a seed of 12 GB that failed at 11 began again. Neither kind outlived a restart of the receiver.
The choice of a seed's source also lay outside the planner.

## The design

- `Download` and `Upload` carry any files. What differs is who names them (an offer, or a checkpoint's manifest) and who checks them.
- A file that never changes is kept under its name, checksum and length, in a folder that a start does not sweep. A fetch asks for each file from the length that is on the disk, and reads that part again through the check.
- `CatchUpPlanner` chooses among a replay, `LayerFetch` and `SeedFetch`. `Reseed` only grafts this server's own changes onto the copy.
- The store hears of each layer once it is synced, so that it can begin its checks during the copy.

## Options

| Option | Finding |
|---|---|
| A note of how much of each file is synced | It costs a second sync for every 4 MB. Without it a power cut can leave a bad tail, which the checksum finds, and that one file is fetched again. |
| Resume a seed's tables by name | RocksDB numbers its tables on each server, and again after a revert. With the manifest's checksum in the name, two different tables never meet. |
| Resume the journal's segments too | They have no checksum of the whole, and the last one grows. They are a fifth of a seed or less, and are fetched again. |
| A new purpose on the wire for seeds | Not needed. A source of 0.5.0 ignores the request and the credit, lists no checksums, and so sends just what is asked: every file from its start. The other way round is refused, as 0.5.0 cannot read layers. |
| Check what is on the disk first | The source gives up after 30 s without credit, and 12 GB take 48 s to read. So a seed's whole files are checked last. |
| Tell the store of a layer before it is synced | It would gain one sync's time, and let an unsynced file replace a synced one of the same name. |

## What it costs

The files of a failed fetch take room until the server has caught up, or until another fetch has no use for them. They are deleted at once if a fetch finds no room, or the store cannot be opened.
A seed is not relayed as it arrives, since its receiver changes the journal.
