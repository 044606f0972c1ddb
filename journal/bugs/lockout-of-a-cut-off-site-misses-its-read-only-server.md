# The lockout of a cut-off site misses its read-only server

**Found by** a model, in black-box testing of real servers.

**How it showed.** A site with `when-cut-off = refuse` is cut off, and wrong passwords lock an account there. Its read-only server still has a source, and takes the right password until the heal.

**Cause.** A read-only server hears of a lockout only through the entry, and such a site saves nothing. The source refuses each sign-in that is reported to it, but nobody waits for that answer.

**Fix.** Guesses and lockouts [go with each poll](../guesses-at-read-only-servers.md), saved or not.

**Test.** `SharedGuessesTest.aLockoutThatCannotBeSavedIsOnTheSheetsOfThoseAccountsAlone`, and `GuessesTest` for the poll.
