# A revert past a removal and a restart closed a pair

**Found by** a model, testing reverts on real servers.

**How it showed.** One of two servers was reverted to before a removal while the other restarted. Each waited for the other.

**Cause.** Only a serving server handed the secret over.

**Fix.** Any holder does. Its roster may be old, so the secret's own list of servers, or the receiver's record of having held it, decides who may have it.

**Test.** `OwedRotationTest.aServerThatIsRevertedToBeforeARemovalGetsTheSecretAgain`
