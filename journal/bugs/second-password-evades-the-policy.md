# A second password evaded the policy

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** By swapping a spare password, an owner kept the first past its expiry and through a forced change. A change in two steps evaded `pwdMinAge`.

**Cause.** A change was inferred from the kinds of modification in one request, and all passwords shared one date.

**Fix.** The policy is judged by [the passwords that remain](../checking-effects.md), each with its own age.

**Test.** `PasswordStateTest.swappingASpareDoesNotRenewTheFirstPassword`, `aForcedChangeEndsOnlyWithEveryOldPassword` and `aChangeInTwoStepsWaitsLikeAnyOther`
