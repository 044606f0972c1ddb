# Pages of a dynamic group's members ended early

**Found by** a tester, on real servers with no fault.

**How it showed.** A paged search for `memberOf` of a dynamic group ended after 256 of 5,000, with result 0, if a group that the URL names was renamed after the first page.

**Cause.** A search added the URL's filter to its own once, as it began. It plans up to four times, and later plans looked up a name that was gone. A move of a unit above that group did the same, as did an edit of the URL.

**Fix.** Each plan asks for the wider filter itself (`Access.forIndexes`), within the one moment in which it looks the names up. A plan of any single moment has every entry that matches throughout, so nothing else has to be noticed. The console and the help desk had the same mistake.

**Test.** `DynamicGroupsTest.pagesOfItsMembersOutlastAChangeOfWhatItsUrlSays`
