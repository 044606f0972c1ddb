# The substring index

Sign-on software searches `*text*` over names and mail addresses. A user has about 70 three-byte pieces in the six indexed attributes. With a key
for each, as the other indexes have, 40M entries would need over two billion keys, so we never built that. A piece has a list instead, cut into ranges of 65,536 IDs
and grown by appends, at about a byte an entry. Nothing is removed from a list. Candidates are checked anyway. (Since then: [rebuilding](churn.md), and [faster reads](long-searches.md).)

Three things went wrong with it.

**Adds were slow.** In a small batch each piece is an append of its own, and a server was held to 7,500 new users a second by its apply thread. We thought
of leaving the pieces to the janitor, but a search would then have to check every entry changed in the last seconds or, after a catch-up, millions. Small batches now store their
new values in one record and keep them in memory, searches test those directly, and every two seconds they are moved into the lists together (1183441). Large batches share
most of their pieces, so they still append directly.

**A common piece could exhaust the heap.** Lists were read whole and intersected, and `(mail=*example*)` has every user in each. Candidates are now streamed one range at a time (e2279f0).

**The commonest pieces looked the rarest.** We ranked pieces by RocksDB's estimate of their size on disk. A list that holds everyone is a run of equal bytes and compresses
to nothing, so a search for `*name@domain` could pick the domain's pieces. The rank is now the uncompressed length of a list's first two ranges.

Measured in the store alone on a busy machine, third run of each:

| Filter | 1M entries | 40M entries |
|---|---|---|
| `(mail=*chen123*)`; at 40M `*chen12345*` | 6.7 ms, 36 read for 18 found | 36 ms, 394 read for 21 found |
| `(mail=*chen0@fernwood.example)`; at 40M `*chen1234567@…` | 1.2 ms, 1 read | 21 ms, 58 read |

Time grows with the directory, because a piece's list does. That is the limit of three-byte pieces over values that look alike.

## Thin ranges

In the [full-size trial](where-the-time-goes.md), `(cn=*-NUMBER*)` for one new device read 7,400 to 9,700 entries. That took seconds on a server that had just caught up, and 29 s at worst.

Each run's new entries have ranges of their own. The backlog's 320 writers had added about 6M devices, which makes some 30,000 ranges of 200 entries (computed).
The first piece left about three candidates in each. A further piece was fetched one range at a time, and only if that paid within the range. It never does for a last candidate, so every fourth or fifth range kept a wrong one.

A model first suspected that the pieces were badly ranked, and that nothing was intersected at all. But a store with an eighth of those ranges read a tenth as many entries, whether or not it had imported devices to mislead the ranking.

Each piece now adds up what it would have saved in the ranges that passed it over, and what its fetches of very short lists have cost. When that reaches the price of a long fetch, it is read for up to 1,024 ranges at once, as the first piece always is.
A wrong bet thus costs about as much as had been lost already, and a search over a few ranges never makes one.

These are warm searches in the store alone, on two cores of a busy machine. It had 700,000 imported entries, and 750,000 devices from 320 runs. Times are the third round of each run.

| | Before | Counting only the ranges passed over | Counting short fetches too |
|---|---|---|---|
| One new device: entries read | 733 | 109 | 81 |
| Its ms | 58, 66, 65 | 48 | 24, 33, 26 |
| `(mail=*chen123*)`, 15.1 read in all three: ms | 0.48, 0.54, 0.51 | 0.46 | 0.44, 0.58, 0.52 |
| `(mail=*chen123@fernwood.example)`, 2.6 read: ms | 0.20, 0.22, 0.19 | 0.21 | 0.19, 0.25, 0.21 |

The work still grows with the number of ranges. At the trial's size such a search should read about 700 entries, and walk lists for 0.2 s (computed, not run).
Wider ranges for created entries would end that, but they change what is stored.
