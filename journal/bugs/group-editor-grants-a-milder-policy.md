# A group's editor could switch off anyone's lockout

**Found by** a model, reading the manual. The test then showed it.

**How it showed.** A subtree administrator could add any account to a group whose policy has no lockout or expiry, also an account that she may not touch.

**Cause.** Only groups of roles and read rules were kept for administrators.

**Fix.** So is a group whose policy has any setting that is milder than the general one.

**Test.** `WriteEffectsTest.aDelegateGivesNobodyAMilderPolicy`
