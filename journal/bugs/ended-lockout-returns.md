# A lockout that had ended came back

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Two accounts signed in again after a lockout. A policy with a longer `pwdLockoutDuration` then locked both out, one for good, with no wrong password.

**Cause.** The lockout's start stays in the entry, and was judged by the present policy.

**Fix.** At format 3 a lockout stores its end in `ratchetLockoutEnd`. One without a stored end gets it at the next good sign-in.

**Test.** `LockoutTest.aLockoutThatHasEndedDoesNotComeBack` and `norDoesOneWithoutAStoredEndOnceTheAccountHasSignedIn`
