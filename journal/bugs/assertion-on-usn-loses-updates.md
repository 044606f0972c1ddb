# An assertion on uSNChanged lost updates

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** Four clients each read a counter and wrote it back plus one, asserting its `uSNChanged`. 120 successes added up to 30.

**Cause.** Edits that were stamped but not yet applied were laid over the entry, which kept its old USN.

**Fix.** An assertion that reads any operational attribute waits until those edits are applied. Completing the entry would have meant working out each such attribute a second time. Other assertions still do not wait.

**Test.** `EffectiveEditsTest.ofTwoWritesThatAssertOneUsnOneFails`
