# A post-read showed an old uSNChanged

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** It had the number from before the write, and for a group a `modifyTimestamp` that no read showed.

**Cause.** The edits were laid over the entry, but not the change's USN and time of arrival.

**Fix.** Both are added once the change is applied.

**Test.** `WritesTest.aPostReadHasTheWritesOwnUsnAndTime`.
