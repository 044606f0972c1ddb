# An import opened an account whose time for grace sign-ins was over

**Found by** a model, testing the import against a real slapd.

**How it showed.** A password had expired 310 days before, with unused grace sign-ins that lapse after 7 days. slapd refused it, and Ratchet took it. 0.4.0 does the same.

**Cause.** Nothing read `pwdGraceExpiry`.

**Fix.** The import and `follow` lock the account once that time has passed too.

**Test.** `OldRestrictionsTest.eachBarIsCarriedOverWhereverItsPolicyStands`, with the policy `brief`.
