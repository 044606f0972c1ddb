# A redefined attribute showed its stored references

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A DN attribute of one's own was redefined as text while no entry showed a value. Two entries then showed `ratchet-entry=NUMBER`.

**Cause.** The check for values in use was a search. It missed a value that named a deleted entry, and the values of deleted entries.

**Fix.** The check reads what is stored, in live entries and in those that can be undeleted, and names one. Showing a value by its form, whatever the definition, would also cover a redefinition across a partition. That was not built: every index, filter and edit of a text attribute would have to resolve names.

**Test.** `NamedValuesTest.aDefinitionStaysWhileHiddenValuesOrDeletedEntriesUseIt`.
