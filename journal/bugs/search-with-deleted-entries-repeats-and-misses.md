# A search with deleted entries repeated some and missed others

**Found by** two testers, on real servers with no fault.

**How it showed.** With the show-deleted control, an entry that was deleted during the search came twice, and one that was undeleted did not come. If the base was renamed, the deleted entries below it were missing.

**Cause.** The search listed the live entries and then the recycle bin, and nothing joined the two.

**Fix.** The search remembers the IDs that it has sent, at a bit each. After the live entries it takes those in the bin and those that have ever been undeleted, and gives each that it has not sent, live or deleted. An entry in neither list was live throughout, so the first part had it. The scope goes by the base's present name.

**Test.** `ShowDeletedPagesTest`
