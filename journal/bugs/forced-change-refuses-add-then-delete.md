# A forced change refused a modify that added the new password first

**Found by** a model, testing the upgrade and the operator's tools.

**How it showed.** Under `pwdReset`, one modify that added the new password and then deleted the old got 50. The other order worked.

**Cause.** The early check of whether a modify may renew the password looked only at its last modification.

**Fix.** It looks at all of them. The passwords that remain still decide.

**Test.** `PasswordStateTest.aForcedChangeMayAddTheNewPasswordFirst`
