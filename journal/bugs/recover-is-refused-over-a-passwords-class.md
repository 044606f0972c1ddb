# Recover was refused over a password's class

**Found by** a model, testing the operator's commands.

**How it showed.** An entry had gained or lost `simpleSecurityObject` with its password. Nothing of it was repaired: the write got objectClassViolation.

**Cause.** A live entry's password is left alone, but its classes were put back.

**Fix.** `FittedClasses` keeps an auxiliary class that such an attribute needs, and leaves out one that requires it in vain. Both are reported.

**Test.** `RecoverValuesTest.aPasswordThatStaysAsItIsDecidesOnItsClass`. `anOldPasswordLiftsNoLockout` checks a suspicion that `--attribute userPassword` lifts a lockout. It does not: that test passed on the old code.
