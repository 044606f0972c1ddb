# The feed missed changes that a filter sees through other entries

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** With an in-chain filter on `manager`, a lead left the copy and the lead's team stayed. Changes of `hasSubordinates` were missed too.

**Cause.** Only groups counted as changing other entries.

**Fix.** `Dependencies` knows chains and children. A parent is sent with its child, and a changed link of a chain or a moved child brings the whole result.

**Test.** `FeedTest.aTeamFollowsItsLeadOutOfAChain` and `aParentChangesWithItsFirstAndLastChild`.
