# A read-only server that a `reopen` had forgotten went on signing people in

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** It was enrolled after the snapshots. After the `reopen` it signed in a disabled user, and no command knew of it.

**Cause.** A source proved that an enrolment was lost only in another epoch, and a `reopen` begins none. To the read-only server that looked like a cut.

**Fix.** A welcome also names the [reopenings](../going-back.md#the-historys-name), and a source gives its proof after one that the welcome lacks.

**Test.** `SitesTest.aReopenIsFollowedByThoseItKnowsAndErasesTheOthers`, and `LastWelcomeTest`.
