# Each server gave its own sign-in of grace

**Found by** a model, in black-box testing of real servers.

**How it showed.** With a limit of one, an expired password signed in at three servers in turn.

**Cause.** The sign-in was answered before its use was saved, and nothing checked the limit as the use was written.

**Fix.** [One place routes every write](../one-route.md). The answer waits for the write, which fails if the limit is reached.

**Test.** `OwnerRouteTest.theOwnerRefusesOneSignInOfGraceTooMany`.
