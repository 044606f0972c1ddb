# The change log began again for a new attribute

**Found by.** It was a known issue.

**How it showed.** Any new definition gave every consumer 4096.

**Cause.** Every edit of `attributeTypes` counted as one that may change what entries show.

**Fix.** A new definition counts only if an entry has older values under its names. Finding that out takes one search without an index.

**Test.** `ChangeLogSearchTest.aRestoreOrAChangedDefinitionStopsEveryConsumer`.
