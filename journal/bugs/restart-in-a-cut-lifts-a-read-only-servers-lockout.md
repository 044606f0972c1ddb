# A restart in a cut lifts a read-only server's lockout

**Found by** a model, in black-box testing of real servers.

**How it showed.** Wrong passwords lock an account for an hour at a cut-off read-only server. After a restart there, the right password works at once, and a guesser has all his tries again.

**Cause.** A lockout stays in memory until it is saved in the entry, which a read-only server never does.

**Fix.** The counts and lockouts [are kept in a file](../guesses-at-read-only-servers.md), which names no hash.

**Test.** `GuessesTest.aLockoutAndACountOutlastARestartInACut`.
