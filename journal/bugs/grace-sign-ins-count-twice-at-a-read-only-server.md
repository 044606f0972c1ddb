# Sign-ins of grace count twice at a read-only server

**Found by** a model, in black-box testing of real servers.

**How it showed.** An account with six sign-ins of grace uses three at a read-only server that has its source. That server is then cut off, and refuses the fourth.

**Cause.** The server checks the password itself first, and notes a use in memory. The source then saves the same sign-in with another time, and `GraceSignIns.take` adds both up. With a source this does no harm, since the source decides.

**Fix.** When the source gives its verdict, the server gives back the last use that it noted. Uses are alike, so the verdict need not name one, and those of an earlier cut stay.

**Test.** `GuessesTest.aSignInOfGraceCountsOnceWhereverItIsMade`.
