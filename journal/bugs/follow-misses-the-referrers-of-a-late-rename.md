# `follow` missed the referrers of a rename that landed late

**Found by** a model, reading [an earlier fix](follow-misses-its-own-write-that-lands-late.md). It was then shown with real servers and a real slapd.

**How it showed.** A member was renamed on a slapd without `refint`, while Ratchet's witness was frozen. After the thaw Ratchet's group had the new name, and slapd's the old one, for as long as `follow` ran.

**Cause.** A server names the entries that a rename or a delete has changed only once the write is saved. After a write with no sure answer, `follow` read only its own entry again.

**Fix.** Once such a write has landed, `follow` compares everything. Naming the referrers in an unsure answer was not built: a lost answer names none, and values can change before the write lands.

**Test.** `FollowTest.aGroupIsPutRightAfterARenameThatLandsLate`.

**Cost.** One more whole comparison after a write that got no sure answer.
