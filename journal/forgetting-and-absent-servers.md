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
