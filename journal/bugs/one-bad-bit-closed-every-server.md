# One bad bit and a power cut closed every server

**Found by.** A tester, on real servers of 0.8.0 with `token = none`.

**How it showed.** After a power cut, a server with a damaged journal waited for its witnesses, and they for it, until an operator ran `reopen`.

**Cause.** A repair waited until no witness was a suspect. Without a token source every start is one, though nothing shows a revert.

**Fix.** It waits only for a witness whose disk has gone back. That wait stays, since both copies of a saved write may then be gone, and an operator should know.

**Test.** `DamageHistoriesTest.witnessesThatOnlyLackATokenSourceHoldUpNoRepair`.
