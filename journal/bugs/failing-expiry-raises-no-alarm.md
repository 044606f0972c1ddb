# A failing expiry raised no alarm, and stopped the groups after it

**Found by** a model, reading the code.

**How it showed.** In a test, one group's ends could not be read. No later group's ends were saved, the log got ten errors a second, and the status was healthy.

**Cause.** `MemberExpiry` caught every failure around its whole loop, so `Periodic` saw a turn that had succeeded.

**Fix.** Each group is tried by itself, here and in `SpentEnds`. `GroupFailures` keeps a failure until that group next succeeds, and every turn ends by throwing one, so the alarm does not come and go. A write that is refused for a lasting reason counts too.

**Test.** `MemberExpiryTest.aFailingGroupIsReportedAndStopsNoOther`.
