# A readmitted server's saved value vanished

**Found by.** A model, in black-box testing of real servers.

**How it showed.** A cut-off site saved a value and was removed. The attribute then had 10,000 other values removed. After the readmission the value was gone, and nothing said so.

**Cause.** Forgetting removals ends every older edit of the attribute, and it did not wait for a removed server.

**Fix.** The full roll call waits for removed servers too. An attribute forgets without them only once removals take half of its entry's room, and the server logs that. Past that point, about 520,000 removals, the fault remains: see [the design](../forgetting-and-absent-servers.md).

**Test.** `RollCallTest.onlyTheFullOneWaitsForARemovedServer`, `ForgettingTest.aDepartedServerIsWaitedForUntilRemovalsTakeHalfOfTheRoom`.
