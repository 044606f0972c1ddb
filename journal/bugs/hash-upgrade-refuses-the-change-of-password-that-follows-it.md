# A hash upgrade refused the change of password that followed it

**Found by** a model, in black-box testing of real servers.

**How it showed.** Imported users signed in and at once changed their passwords. A few in 120 got unavailable (52), as overtaken by a newer write.

**Cause.** That write was the upgrade of their own hash.

**Fix.** An upgrade has the date of the password that it stores anew.

**Test.** `HashUpgradeTest.itOvertakesNoChangeThatWaits`.
