# A revert past a new disk and a removal stayed closed

**Found by** a model, testing reverts on real servers.

**How it showed.** A server was snapshotted and later refilled from its peers. After a removal it was reverted, and stayed closed until someone copied the secret.

**Cause.** The secret was sealed only to the key of the newest disk.

**Fix.** The roster keeps the keys of every disk since the address was last removed, and the secret is sealed to each ([design](../secret-for-absent-servers.md)).

**Test.** `OwedRotationTest.aServerThatIsRevertedToBeforeARemovalGetsTheSecretAgain`, `SecretHoldersTest.everyDiskOfAServerIsEntitledUntilItsRemoval`
