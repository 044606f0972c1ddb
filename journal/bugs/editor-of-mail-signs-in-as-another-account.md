# An editor of `mail` signed in as another account

**Found by** a model, testing real servers after reading the code.

**How it showed.** A certificate rule found accounts by `mail`. A clerk who could edit only that moved her address to a doctor's account, and her card signed in as the doctor.

**Cause.** Such an attribute was guarded only in accounts that hold a role or read more than the writer.

**Fix.** It takes the right to reset the account's password, and so does giving its name to another entry. This is part of [one definition](../who-may-change-a-sign-in.md).

**Test.** `SignInWritesTest.aNameThatACertificateGoesByIsForThoseWhoMayResetItsAccount`
