# The server refused the password that it chose

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** With `pwdMinLength` at 20, Password Modify without a new password got 19.

**Cause.** A chosen password always had 16 characters.

**Fix.** It is as long as the account's policy asks, and at least 16.

**Test.** `PasswordStateTest.aGeneratedPasswordIsLongEnough`
