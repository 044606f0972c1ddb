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
