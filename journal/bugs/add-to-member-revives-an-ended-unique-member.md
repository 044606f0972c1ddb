# An add to member revives an ended uniqueMember

**Found by** a model, in black-box testing of real servers.

**How it showed.** A group had both lists, and Ann's time in `uniqueMember` was up. While a server was down she was added to `member`, and was back in both.

**Cause.** An ended value stays stored until every server has seen it go. The new membership took away the end, which had hidden her in both lists, and dropped the old value only in the list that was edited.

**Fix.** It drops the old values of both. The history does not show that, so no undo puts them back. An extension that another site has made unseen then no longer brings her back into the other list.

**Test.** `EndedValuesTest.aRenewalInOneListLeavesHerOutOfTheOther`.
