# Whose read-only server is it?

A follower knows its source by a key that lies in its enrolment's entry. A fork and an export have that entry too. A whole restore must be followed, and looks just like a fork: a server with the right key that lacks some changes.
Only the cluster's ID differs. Credentials of 0.6.0 do not have it. Nothing here was timed.

| Option | Verdict |
|---|---|
| `fork` deletes the enrolments | No. The tombstone keeps the key, so the fork would prove to the real server that it is removed, and that would erase itself. It does nothing for an export. |
| An attribute with the cluster's ID | No. It needs the new format, and a write to every old enrolment, which a backup from before the upgrade lacks. |
| **The source's certificate has the ID in its name** | Chosen for new enrolments. It needs no format, cannot be parted from the key, and protects a follower with an empty disk. |
| An old enrolment does not count if its key has an import's stamp | Built, and taken back. A cluster that 0.6.0 had rebuilt from its own export turned its servers away after the upgrade. |
| An imported enrolment counts once the cluster has given a permit under it | Built, and it passed that upgrade. Dropped for the next, which is simpler and does not depend on when a permit was last renewed. |
| **An import drops the source's key** | Chosen. It changes nothing for a cluster that exists, and the import says what to do. |
| **An old enrolment counts unless the cluster is a fork** | Chosen. `fork` now writes its records under an origin that is the new cluster's ID, so every server of a fork can read that from its vector. |
| **The follower remembers the first cluster that welcomed its credential** | Chosen as well. A fork that 0.6.0 made has no such origin, and an old enrolment that 0.6.0 imported, or that was copied over LDAP, has its key. |

What is left: a server with an old credential cannot tell such a copy from its cluster until an upgraded source has welcomed it, nor again after it loses its disk. A new credential closes that for every copy that runs this release.

The costs: a welcome has more fields at format 5. A cluster that this release makes from an export must enrol its read-only servers again.
