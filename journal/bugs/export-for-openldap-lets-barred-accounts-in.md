# An export for OpenLDAP let barred accounts in

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After `export --no-config`, OpenLDAP signed in a dormant account, and two that needed a second factor.

**Cause.** The export locked only disabled accounts and the losers of conflicts.

**Fix.** It locks every account to which `Way.HASH` stays closed, unless OpenLDAP has a timed form of the bar. It warns of `logonHours`.

**Test.** `BarTableTest.itClosesEveryWayButThese`.
