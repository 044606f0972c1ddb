# A proxy acted for accounts that could not sign in

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A proxy read as an account whose password had expired, and set a new password for one whose hash was locked with `!`.

**Cause.** Its check looked at neither the password's age nor whether any password could match.

**Fix.** `Way.PROXY` has both: see [one definition](../one-definition-of-barred.md).

**Test.** `BarTableTest.itClosesEveryWayButThese`.
