# follow kept a lock that a reset had lifted

**Found by** a model, testing `follow` with a real slapd.

**How it showed.** A reset on the old server lifted a lockout. `follow` said "In step", and the account stayed locked in the cluster.

**Cause.** A lift that comes with another edit is left for a second change, which a copied write never made.

**Fix.** A copied write makes that change too.

**Test.** `LockoutTest.aCopyThatLiftsALockoutBesideOtherEditsDoesLiftIt`
