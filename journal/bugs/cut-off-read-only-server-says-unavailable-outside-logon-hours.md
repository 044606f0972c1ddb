# A cut-off read-only server said 52 outside the logon hours

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A barred account got 52, on which clients go by a cached password.

**Cause.** Its own list of bars lacked `logonHours`.

**Fix.** It asks `Way.PASSWORD`: see [one definition](../one-definition-of-barred.md).

**Test.** `BarTableTest.itClosesEveryWayButThese`.
