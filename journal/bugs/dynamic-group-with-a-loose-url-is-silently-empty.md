# A dynamic group with a loose URL is silently empty

**Found** by a model that compared Ratchet with OpenLDAP on real servers. A filter with spaces between its terms, or the scope `subtree`, was saved and gave no members.

**Cause.** No write parsed the URL, and a read skipped one that the library refused.

**Fix.** A write that gives a dynamic group such a URL gets constraintViolation (19) with the parser's reason. An import still loads it, so that every export loads, and its warning now names this cause too.

**Test.** `DynamicGroupsTest.aUrlThatCannotBeUnderstoodIsRefused`.
