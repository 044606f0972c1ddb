# A machine with a certificate no longer signed in

**Found by** a model, testing real servers after reading a fix that was not yet released.

**How it showed.** A `device` or `applicationProcess` without a password got invalidCredentials (49). On 0.6.0 it signed in.

**Cause.** The fix for aliases made the lookup count only accounts.

**Fix.** [The lookup](../which-account-a-name-means.md) finds other entries if no account has the name.

**Test.** `SaslTest.aMachineWithoutAPasswordIsFoundAndNeverTakenForANamesake`
