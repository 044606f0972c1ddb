# A second password ended connections after a hash upgrade

**Found by** a model, in black-box testing of real servers.

**How it showed.** A pool signed in with an `{SSHA}` password, which was then upgraded. While it was idle the account got a second password, and its connections got 50 for good.

**Cause.** A connection knew an upgrade only by the attribute's version, which the next write replaces.

**Fix.** The upgrade's [salt says which password it is of](../recognising-an-upgraded-hash.md). An upgrade that a server of 0.6.0 made is still known only by the version.

**Test.** `HashUpgradeTest.anIdleConnectionLastsAsLongAsTheUpgradeOfItsPassword` and `anotherAccountsUpgradeKeepsNoConnection`.
