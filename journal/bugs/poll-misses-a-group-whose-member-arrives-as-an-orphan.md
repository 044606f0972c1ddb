# A poll missed a group whose member arrived as an orphan

**Found by** a model, with random polls of real servers across cuts.

**How it showed.** A `member` and a `manager` waited for a name. Across a cut, one site added that entry and the other deleted its parent. After the heal both values showed the entry's name in `cn=LostAndFound`, but polls and the feed missed their holders.

**Cause.** `AffectedReferrers` looked for values under the names of entries that move. An entry that the batch adds had no record yet, and so no name.

**Fix.** If a batch makes or changes a conflict, it also looks under every name that the batch gives.

**Test.** `PolledMovesTest.aPollFindsAValueThatFollowsAnEntryWhichArrivesAsAnOrphan`.
