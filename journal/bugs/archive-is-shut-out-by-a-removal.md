# A removal shuts the archive out, and a power cut then closes every server

**Found by** a model that read the manual.

A removal replaces the cluster secret. Until someone copied that to the archive, it recorded nothing, and no server could open after a power cut.

**Cause.** Only servers had a key of their own, by which to tell them from the removed one.

**Fix.** An archive with its own copy of the secret makes a key, and publishes it as a mark. A removal's secret names it beside the servers. The archive then asks any server, even a closed one, for [the same parcel](../secret-for-absent-servers.md) that they get. `secret rotate` still ends every old copy, and `archive --retire` voids the keys.

Whoever holds the secret can publish such a key, and no status lists it. So a machine that may be in the wrong hands still needs `secret rotate`.

**Test.** `ArchiveCommandTest.itFetchesTheSecretOfARemovalThatItMissedAndNobodyElseCan`.
