# A sign-in in a cut does not end the source's count of typos

**Found by** a model, reading the code and then testing real servers.

**How it showed.** Ann makes two typos at a read-only server, and signs in there while it is cut off. One more typo after the heal locks her out on every server.

**Cause.** A read-only server reports a good sign-in only while it has a source.

**Fix.** The first poll after the heal [brings the dated sign-in](../guesses-at-read-only-servers.md).

**Test.** `GuessesTest.aSignInDuringACutEndsTheCountOnBothSides`.
