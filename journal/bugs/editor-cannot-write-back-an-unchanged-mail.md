# An editor could not write back an unchanged mail

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** With a certificate rule by mail, a sync that replaced a title and the same mail got 50.
- **Cause:** `SignInWrites` counted every edit of a name, whatever its effect.
- **Fix:** It compares the values before and after. An attribute that is hidden from the editor is still refused, or success would confirm a guess.
- **Test:** `SignInWritesTest.aNameThatACertificateGoesByIsForThoseWhoMayResetItsAccount`.
