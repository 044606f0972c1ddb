# `follow` says "In step" over changes that were made in Ratchet

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** A client deleted one person and changed a password in Ratchet. `follow` went on saying "In step", and the switch made both final.

**Cause.** After a comparison it looked only at entries that the old server named.

**Fix.** It [asks the cluster too](../following-both-sides.md).

**Test.** `ClusterChangesTest`, `MirroredSignInsTest` and `FollowTest.changesThatAreMadeInTheClusterAreUndone`.
