# A relayed sign-in spent its code twice

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** A right password and code were refused, and counted as a guess.
- **Cause:** A sign-in whose answer was lost was made again.
- **Fix:** One that may use up a code or a sign-in of grace is sent once, and a lost answer gives unavailable. Others are still repeated, so that a change of source refuses nobody else.
- **Test:** `FaultsTest.aSignInWhoseAnswerIsLostIsRepeatedOnlyIfItSpendsNothing` in `readonly`.
