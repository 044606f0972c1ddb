# A recovered password left the thief's wifi key

**Found by:** a model, testing real servers after reading the code.

**How it showed:** after `recover --attribute userPassword`, the NT hash was still that of the thief's password.

**Cause:** a copy skips the step that makes keys follow a password.

**Fix:** naming the password names its keys too.

**Test:** `RecoveryTest.aPasswordTakesItsKeysAlong`.
