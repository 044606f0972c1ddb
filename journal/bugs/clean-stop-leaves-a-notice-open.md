# A clean stop of the owner left a write in doubt

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** The owner answered an increment and handed over. A plain write that had raced it waited 10 s and got (3).

**Cause.** The owner resigned in the turn after its last answer, before the record that closes the notice.

**Fix.** It resigns only once its last record has closed all its notices.

**Test.** `OrderHistoriesTest.anOwnerThatStopsClosesItsNoticesFirst`
