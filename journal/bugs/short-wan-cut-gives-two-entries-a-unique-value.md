# A cut of 7 s gave two entries a unique value

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Two sites each added an account with one address. Both succeeded, well within the 10 s that the manual promises to wait.

**Cause.** A request waited only 1.5 s once no server seemed able to be the owner. That suits a write which is then refused, but not one which is then checked locally.

**Fix.** A request that can do without the owner waits the whole 10 s.

**Test.** `OwnersReachHistoriesTest.andOneBeyondACutOnlyAfterTenSeconds`.
