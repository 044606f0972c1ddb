# A short lifetime purged what another server could still undelete

**Found by** a model, reading [when a purge is safe](../tombstones.md).

**How it showed.** One server's `tombstone-lifetime` was shorter than another's. It purged an entry that the other could still undelete, and the undelete then lacked what only the first had held. A deleted member's end went by the same short lifetime, so the member could come back without it.

**Cause.** Each server purged by its own setting.

**Fix.** Each server publishes its lifetime in its replicated entry, and a purge goes by the longest, also of servers that are away. A deleted member keeps its end until its tombstone is purged.

| Option | Why not |
|---|---|
| Take the setting only from the cluster's | It ignores files that follow the manual, and would keep their deleted entries six months. The values would still differ until each server had restarted. |
| Ask the others with each review | A server that is cut off does not answer, and it is the one that matters. |

**What stays.** A cut that lasts one and a half lifetimes, since a purge cannot both wait for ever and end.

**Tests.** `PurgeTest.aPurgeGoesByTheLongestLifetimeOfAnyServer`, and `MemberExpiryTest.aDeletedMemberKeepsItsEndUntilItIsPurged`.
