# A proxy at a read-only server acts for an account whose password is locked

**Found by** a model, reading the code. Real servers confirm it.

**How it showed.** A full server refuses a proxy an account whose hash is locked with `!`. A read-only server lets it read as that account. Its writes are judged by the source.

**Cause.** The copy has the same blank for every password, usable or not.

**Fix.** The copy has a mark in place of passwords that are locked, unusable or deleted. Comparisons leave the marks out, so no copy needs a new seed. A copy that 0.7.0 made has none for older passwords, until it is fetched anew.
Seeding every copy again at the upgrade would have refused all clinics' writes at once. Refusing every account whose hash the server lacks would stop most portals, and asking the source fails in a cut.

The first marks were `*` and `!locked`. The new test failed, because those are passwords in clear text, with which anyone could have signed in during a cut. Each mark now has an unknown scheme, and the test tries it.

**Test.** `AbsentSecretsTest.nobodyActsForAnAccountWhosePasswordIsLockedOrDeleted`.
