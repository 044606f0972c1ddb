# `follow` missed its own write that landed late

**Found by** a model, testing `follow` against a real slapd, with pauses and crashes.

**How it showed.** An account was added on slapd while Ratchet could save nothing, and was deleted again. After the heal it existed in Ratchet and signed in, under "In step". A crash did the same to a removed member. 0.4.0 does the same.

**Cause.** The add lay in one journal, unconfirmed and not shown. The delete then found nothing to delete, and the entry was no longer in doubt.

**Fix.** `UnsureWrites` keeps each entry whose write got no sure answer, until the present server shows that server's whole journal, or that server is removed. The entry is then read again. Meanwhile `follow` copies on and says that it is not in step. The other option was to say "In step" while the server is down, since the two are equal then. But those words tell an operator to switch over, and the write would land afterwards.

**Test.** `FollowTest.aWriteThatLandsLateIsUndone`.
