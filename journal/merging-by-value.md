# Merging by value

## The problem

In 0.3.0 an `add: mail` was replicated as the attribute's whole new list, and the higher stamp won. Two clients that each added 50
values on different servers, with no fault, kept 63 of 100. Five attributes were already stamped by value, but they kept each removed
value whole in the record, so 3,000 rotations of one SSH key took 24 s and held up every other write.

Three things limited the answer. A change is [applied without reading its entry](blind-writes.md). States must merge in any order and
any number of times. And a record that only format 1 has written must keep its bytes, or digests would differ during an upgrade, and
afterwards between a server that has rewritten the record and one that has not.

## The rule

An attribute is the stamp of its highest replace, plus the last word on each value above it. A format 1 change is just a replace, so
both formats mix with no special case. An attribute that has only been replaced is still one range of BER with one stamp.
The origin decides whether to write values or a replace, since only it needs the schema and the list of secrets.

## Removed values

| Option | Verdict |
|---|---|
| Observed-remove sets, where a removal names the adds that it saw | Needs no removed values, but only under causal delivery or with a vector in each attribute. An earlier add would also beat a later delete, and 0.3.0's changes mean the opposite. Not built. |
| A key for each removed value, outside the record | Exact and flat. But every value's add must then read the store while it is applied, or six readers that fold records must. Not built. |
| Each server drops its oldest removals | An old key that is in use and a late add of a forgotten one look alike, so the result depends on the order. Not built. |
| **The origin condenses them** | Chosen. |

Once an entry's removed values pass 4 KB, its next write repeats them as 8 bytes of hash and 8 of version. These replace the spelled-out
ones everywhere, by the same merge. They are one sorted range that is searched in place and copied, never decoded. To forget them, the origin
writes a replace *as of their highest version*, with the values that were live by then, and they fall below it.

So does any older edit that the origin has not seen. Our first version forgot by count alone, and lost a cut-off server's saved edit after 8,192 removals elsewhere.

| Way to forget safely | Verdict |
|---|---|
| The replace names what it has seen, and spares the rest | Not built. A server that has already dropped a late add under its removal, and one that forgot the removal first, differ for ever. |
| Forget by age, like tombstones | Not built. One rotation a second is 250 MB in 180 days, in a record that every write reads. |
| Each server acknowledges by a change of its own | Not built. Exact, but it needs a new kind of record, and a row for each server in the ledger. |
| **A roll call** | Chosen. It is the question that a trim puts to the voters, put to every server, eight at a time. Nothing new is on the wire or on disk. |

A server that shows the removals stamps its later edits above them, whatever its clock says, and its answer counts only once its earlier edits are here.
Exact merging needs memory for as long as a server is away, so something has to give. We refuse new values at 262,144 removals, and never a removal, since that may revoke a key. [A later rule](forgetting-and-absent-servers.md) has replaced these numbers.

On four real servers, an add and a delete from a cut-off site held against 50,000 removals on the other side. A removed server is not waited for, so what only it held can still be lost.

The figures below are from the first version.
Three servers, one client, 4,000 writes a round, on a machine whose load was about 40. The yardstick replaces another entry's `description` in turn.
The times swing with that load, so only the ratio says anything. It is one run, and began with 800 keys that 0.3.0 had removed.

| Rotations so far | 4,000 (cold) | 8,000 | 16,000 | 24,000 | 32,000 | 40,000 |
|---|---|---|---|---|---|---|
| Keys, s | 28.0 | 15.4 | 17.3 | 13.7 | 10.1 | 6.3 |
| Yardstick, s | 14.6 | 11.3 | 10.3 | 10.0 | 6.6 | 5.1 |

The price is in the codec. On one thread of that machine, folding a password change into a user took 1.9 to 2.3 µs in 0.3.0 and
takes 2.7 to 2.8 µs now. Encoding an add went from 1.5–1.8 to 1.8–2.2 µs. A profile showed no one cause.

## What a merge can leave wrong

Values are told apart by their bytes, because servers may hold different schemas while they merge. So `Ann@x` and `ann@x` can both
survive, and a replace can remove the value that a rename on another server made the name. Writing a repair would need an owner and could race.
Instead the encoder sets a flag by a rule that knows no schema and errs towards yes, and only a flagged entry is put right as it is read.

- Merging by value made a new fault: of two renames, the loser's `uid` stayed, and would still have found the entry. A rename's new
  value is therefore present only while that rename holds the name.
- Our first version indexed a missing naming value only for whole entries. The convergence test failed on most seeds: a rename and a
  replace in one batch make one fragment, and the value's key was never written.

## Members that arrive before their entry

Such a value is kept as text, and the next person of that name inherited it (218 of 500).

- Turning it into a reference when the entry is added was ruled out. The adding server often has not seen the value, and a server that
  has not seen the entry could not remove the reference.
- A delete or a rename turns the values that it has seen into references. The reference keeps the text's version, or it would undo a removal made elsewhere.
- For those that it has not seen, the change says that the DN was given up. That is one blind index key, which a read of a text value
  looks up. The key stays for good, since purging it would bring the value back.

That left a gap: a value that was still on its way when an *ancestor* was renamed stayed as text.

| Option | Verdict |
|---|---|
| A key for each descendant's old DN | Not built. Renaming a unit of a million people is one write, and would become a million. |
| One key that ends every text below the old name | Alone, it erases values that never had an entry. |
| That key, and a second one that spares each value that the renamer has seen | Not built. If the *entry* is what is on its way, it lands under the new name and its successor inherits the spared value. |
| **That key, and the values that the renamer has seen move to the new name** | Chosen. OpenLDAP's `refint` moves them too. |

A read of a text value now looks up one more key for each ancestor below the base. A moved value is a new value, so it outlives a removal
of the old one that the renamer had not seen. A renamer that knows of no children skips all this, since it means reading every text value.

## Depth

A move is refused if a descendant would pass 128 levels, but two servers can each make half of such a move. Showing the excess under
LostAndFound would need every add to check for it. Names of up to 1,024 levels can be read and imported instead.
