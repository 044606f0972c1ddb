# A waiting delete erased a newer, saved edit

**Found by** a model, testing real servers with no fault.

**How it showed.** A delete waited in a pipeline behind 40 password hashes. Another client edited the entry meanwhile. The delete was made, where a modify would have got unavailable (52).

**Cause.** A delete has no edits, so the [check of dates](../one-date-for-a-write.md) looked only at the entry's name.

**Fix.** A delete counts as a replace of every attribute in its entry's record. What a sign-in stores there counts too, so such a delete may have to be sent again.

**Test.** `OvertakenWritesTest.aNewerEditOvertakesADeleteAndOneThatWasAheadOfItDoesNot`.

**Left.** Members are not in a group's record, and a tree delete reads only its top's. A newer edit of those still goes with the delete, and `ratchet undelete` brings it back.
