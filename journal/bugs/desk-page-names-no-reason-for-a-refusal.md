# The help desk's page named no reason for a refusal

**Found by.** A model, testing real servers after reading the code.

**How it showed.** It showed nothing for an account that needed a code and had no token, or whose hash was locked with `!`.

**Cause.** It had its own list of bars.

**Fix.** It has a sentence for each `Bar`, in a switch that the compiler checks.

**Test.** `BarTableTest.itClosesEveryWayButThese`.
