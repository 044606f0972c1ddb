# The last of 400 guesses signed in

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** With `pwdMaxFailure` at 20, the right password was accepted behind 399 wrong ones that were sent at once.

**Cause.** A wrong guess counted only after its hash, and a remembered password needs none.

**Fix.** A guess counts from its arrival. Once enough are being checked to lock the account, later sign-ins wait for them. Different guesses that get busy (51) count too, all but one.

**Test.** `LockoutTest.aRememberedPasswordDoesNotOvertakeTheGuessesBeforeIt`
