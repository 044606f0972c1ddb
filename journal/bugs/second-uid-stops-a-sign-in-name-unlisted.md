# A second uid stopped a sign-in name, and nothing listed it

**Found by** a model, on real servers.

**How it showed.** An account in another unit got the `uid` of an existing one. Neither could then sign in as `DOMAIN\ann` or `ann@domain`, which is by design, and `ratchet conflicts list` was empty.

**Cause.** The list looked only at numbers and at the stored values under a unique rule.

**Fix.** It has a new kind, `sign-in`. The suspects come from the indexes of `uid` and of the two stored names, and are then compared by the names that they show. The status does not count them, since a directory whose clients sign in by DN may repeat a `uid` on purpose. For the same reason the add is not refused.

**Test.** `UniqueRuleTest.accountsThatShareASignInNameAreListedWithNoRule`.
