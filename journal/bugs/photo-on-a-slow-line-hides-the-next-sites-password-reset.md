# A new password was refused behind a photo

**Found by** a model, trying to break the fix for slow WANs on real servers.

**How it showed.** While a 5 MB photo left a site at 2 Mbit/s, a password that the hub had reset got invalidCredentials (49) there.

**Cause.** A server shows its journal in order, and the reset lay behind the photo. The sign-in waited 500 ms for it, and then judged by the old password.

**Fix.** If the wait ends with changes held and not shown, the answer is busy (51), and no lockout is saved. The old password still works meanwhile, as in any site that lags.

**Test.** `TwoSitesHistoriesTest.aRefreshSaysSoIfTheServerCannotShowWhatItHolds`, `PasswordFromAnotherSiteTest.aServerThatCannotShowWhatItHoldsIsBusyAndSavesNoLockout`
