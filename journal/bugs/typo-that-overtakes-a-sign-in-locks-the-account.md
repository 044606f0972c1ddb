# A typo that overtakes a sign-in locks the account

**Found by** a model, in the final check of the promises on real servers.

**How it shows.** With a limit of 3, Ann mistypes twice in one site, signs in at another, and at once mistypes again in the first. She is locked out.

**Cause.** A sign-in is only announced, and a lockout stands when that news arrives.

**Open.** No fix was tried. An exact count would make every sign-in wait for the other sites.

**Test.** `known-issues/signin/typo-that-overtakes-a-sign-in-locks-the-account.py`, expected to fail.
