# A sign-in at a read-only server did not end the count of guesses

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** Three wrong passwords that were not in a row locked the account.
- **Cause:** The source heard of an account's good sign-ins at most once a minute.
- **Fix:** It hears of each, with one report under way for an account at a time. That costs the source up to one check of the password for each sign-in there.
- **Test:** `FaultsTest.aFullServerHearsOfEachGoodSignIn` in `readonly`.
