# Forgetting removed values while a server is absent

A late add must hold unless its value was removed later. To tell the two apart, a server needs every removal since the absent server left. So an exact merge needs room without bound, and with a bound something must give: a write is refused, or a late edit is judged wrongly.

## The rule

- An attribute forgets once every server has answered a roll call, expired clones and removed servers too.
- Most of those never return. So once removals take half of the room that the entry's values leave, it forgets without them, and logs that.
- It never forgets without a server that is only away. The entry's 16 MiB is then the limit.

| Removals until | 0.6.0 | Now, in a small entry |
|---|---|---|
| a removed server's edits are lost | 8,192 | about 520,000 |
| an expired clone's are | 73,728 | about 520,000 |
| new values are refused | 262,144 | about 1,040,000 |

This moves both faults further out, and ends neither. Each keeps a script in `known-issues/`.

**Cost.** In a cluster that has ever removed a server, an attribute that keeps losing values grows to 8 MiB before it forgets, where it stayed near 128 KiB. Every write to that entry reads all of it. The time was not measured.

## Ways that were weighed, and not built

- **Spare the edits that the forgetting server had not seen,** by a vector in its edit. Servers then diverge. One that met the late add before the removal was forgotten has dropped it, and one that meets it afterwards keeps it.
- **The returning server writes its ended edits again.** If it catches up by layers it never sees the forgotten removals, so it brings back values that were removed later. The edits would also have to outlast every fold of the record until they are rewritten.
- **List the late edit as a conflict.** Records are folded in many places, none of which can tell a late edit from an old copy of one that was seen. That needs the vector too, and a part of the record that the digest leaves out.
- **Keep old removals under keys of their own,** outside the record. This is exact, and bounded only by the disk. But a record would no longer merge by itself, which layers, digests and repairs rely on. A second look found no way around that. A late add that meets its removal in the record is dropped, and one that comes after the removal has moved out stays, hidden. The two servers' bytes then differ until a fold looks each such value up, so reads, indexes and digests would all have to do the same. It was not built, and `readmit` [refuses instead](bugs/readmitted-server-loses-a-value-after-half-a-million-removals.md).

## Why it is a limit

Take two pasts that differ in one thing: whether the value `v` was among the million that were added and removed here. A server returns with an earlier add of `v`. In one past the add must hold, and in the other it must not. That goes for every `v`, so a record must tell any two sets of removals apart, and it grows without bound. The 16 bytes of a removal could be fewer, but never none. So in the end a write is refused, or the late edit is judged blind.

| Way | What it would do |
|---|---|
| Never forget without them, and refuse new values | It is exact, and deletes code. But a cluster that has ever removed a server would have entries that fill for good. A group with 3,000 timed memberships a day would get there within a year. Used codes and old passwords are never refused, so they would grow without end. Not built. |
| Whoever journals a late edit writes it again, just above what was forgotten | It judges blind the other way, and can bring back a key that was revoked. A late replace cannot be placed, since the forgetting has given all values one stamp. Edits that come in a layer are never seen. Not built. |
| **Forget, tell the operator before the server returns, and keep the edits for them** | Chosen. Only a person can judge them. The history has them for 90 days from their date, and the returning disk has them until it is readmitted. |

**An expired clone was a wrong guess.** We had listed its edits as lost too, from the time when two clones could save a write between them. Now a write is saved only once its site shows it, and a clone expires only after its site has dropped it (`MemberHistoriesTest.clonesBeyondACutSaveNothingSoTheirExpiryLosesNothing`). So it can alone hold a saved write only if the site's other holders were removed, which gives that write up. It returns with no command, so only the log's warning and the history tell of such an edit.
