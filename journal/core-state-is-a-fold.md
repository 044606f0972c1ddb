# The core's state is a fold of the journal

## Problem

The design stores the shown vector atomically with the entries, and keeps server entries, claims and voter proposals as
ordinary entries. Writing the first ports showed two costs of that. The gate and every ballot need to read those records
from the journal's *unapplied* tail, so they would need a second, in-memory view anyway. And the simulator would need
the whole RocksDB directory in order to test an election.

## Options

| Option | For | Against |
|---|---|---|
| Vector and configuration in RocksDB, as designed | One store. | One more put for each origin in each batch. At 320 servers and 3,000 writes/s a 10 ms batch has about 30 changes from about 30 origins, so the puts would double. Two views of every record. |
| The core folds the journal into a `Ledger`, and stores a summary now and then | The store needs one number, its applied USN. The directory and the core do not know each other's records. | A start replays the journal since the last summary. A third file that can be torn from the others. |

Only the second was built; the comparison is arithmetic, not measurement.

## Why the shown vector need not be stored at all

A server serves only after the gate has applied everything that was in its journal. At that moment the shown vector *is*
the vector. From then on it is kept in memory, by a queue of each sealed batch's vector moves. History 2, where a token is
compared with the durable vector, is still prevented: a move leaves the queue only when its batch is durable and applied.

## Applying at the gate, ahead of confirmation

"Show only what a witness holds" reads as "apply only what a witness holds", which would put a catch-up's three steps in
a row: pull everything, have it confirmed, apply it. But nobody reads at the gate. So the store applies whatever is locally
durable while the pull is still going, and the gate opens only once a witness has confirmed all that was applied. The rule
holds for everything a client can see. The one exception is an operator's `open-for-reads`, which says so.

Three things look at what a server "shows" without being a client, and each had to be checked. A vote is given only by a
serving server. A trim needs such votes. A seed copy may hold unconfirmed entries, but its receiver passes a gate of its own.

## Heads beside positions

The design's vector has one number for each run, which serves as high-water mark, as filter and for session tokens. We keep
two: the position, and the *head*, which is the run's newest change that is held. Only heads filter, and a change must name
exactly the head as its predecessor. With one number the test is `vector >= previous`, which a wrongly raised vector
passes. That is the "equal vectors, unequal data" failure of the other directories, and here it stops the link instead.

## What went wrong

The summary was first written every 100,000 changes. Replaying that many in a cold JVM was visible in the time to rejoin,
and it is now written more often. A torn copy can pair a summary with a journal from another moment; the core checks the
three USNs against each other at every start, and such a disk is set aside.
