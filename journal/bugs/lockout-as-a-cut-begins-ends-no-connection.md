# A lockout as a cut began ended no connection at a read-only server

**Found by** a model, trying to break the fixes to sign-ins on real servers.

**How it showed.** Three wrong passwords came in the seconds before the server noticed that it was cut off. The account's open connections went on for the whole cut.

**Cause.** The [fix for typos](read-only-server-locks-out-for-typos-that-were-not-in-a-row.md) asked once, as the count filled, whether there was a source. That source never heard the guesses. No release has the bug.

**Fix.** The lockout holds whole as soon as one refused password gets no verdict from a source.

**Test.** `ClientsTest.aFullCountEndsConnectionsOnceNoSourceJudgesTheGuesses`.
