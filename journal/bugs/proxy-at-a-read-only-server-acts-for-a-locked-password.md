# A proxy at a read-only server acts for an account whose password is locked

**Found by** a model, reading the code. Real servers confirm it.

**How it showed.** A full server refuses a proxy an account whose hash is locked with `!`. A read-only server lets it read as that account. Its writes are judged by the source.

**Cause.** The copy has the same blank for every password, usable or not.

**Fix.** The copy has a mark in place of passwords that are locked, unusable or deleted. Comparisons leave the marks out.
A copy from before format 6 has none for older passwords, so its server fetches it anew. We first left that to the operator, since it refuses a clinic's writes for as long as it takes, but then the hole outlasted the upgrade. A server whose source is busy with other seeds goes on following, and asks again a minute later.
A source sends the marks before format 6 too. On real servers, a follower of 0.7.0 took them without a new seed, refused the proxy, and passed `verify`.
Refusing every account whose hash the server lacks would stop most portals, and asking the source fails in a cut.

The first marks were `*` and `!locked`. The new test failed, because those are passwords in clear text, with which anyone could have signed in during a cut. Each mark now has an unknown scheme, and the test tries it.

**Test.** `AbsentSecretsTest.nobodyActsForAnAccountWhosePasswordIsLockedOrDeleted`.
