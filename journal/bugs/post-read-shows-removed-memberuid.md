# A post-read showed the members of another time

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** It had the `memberUid` list from before the write. Other members could include later edits.

**Cause.** Members were read from the store as the reply was made, and the old USN made a kept list seem current.

**Fix.** They are listed before the write is stamped, with its own edits laid over them. Such a write waits for the group's earlier ones to be applied.

**Test.** `WritesTest.aPostReadHasTheMembersOfItsWriteAndOfNoLaterOne`.
