# An undelete missed a server that had purged the tombstone

**Found by** a model, testing suspected losses on real servers.

**How it showed.** A server was cut off until it had purged. After the heal it served without the undeleted user, for good.

**Cause.** It did not know whether it had every undelete that others had made in time.

**Fix.** It calls the roll first, and purges nothing while it is alone. See [tombstones](../tombstones.md#when-a-purge-is-safe), which also has the limit that is left.

**Test.** `PurgeTest.aPurgeWaitsForAServerThatIsAwayForASecondLifetime`
