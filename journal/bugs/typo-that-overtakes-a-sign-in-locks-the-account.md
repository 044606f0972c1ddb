# A typo that overtakes a sign-in locks the account

**Found by** a model, in the final check of the promises on real servers.

**How it showed.** With a limit of 3, Ann mistypes twice in one site, signs in at another, and at once mistypes again in the first. She is locked out.

**Cause.** A sign-in is only announced, and a lockout stands when that news arrives.

**Fix.** We had thought that every sign-in would have to wait for the other sites. Only the saving of a lockout does, and [news of a sign-in lifts it](../guesses-at-read-only-servers.md#a-lockout-that-spans-a-sign-in) meanwhile.

**Test.** `SharedGuessesTest.aTypoThatOvertakesASignInLocksNothingAndStillCounts`.
