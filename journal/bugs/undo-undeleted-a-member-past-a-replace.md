# An undo put a deleted member back past a later replace

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job deleted an administrator's account. Someone then replaced the administrators' group by a list without her. The undo made her an administrator again, and exited 0.

**Cause.** A replace leaves the links of deleted members alone, and an undelete shows them again. The job had never written the group, so the undo did not look at it.

**Fix.** The groups of an entry with a void delete are part of the undo. A replace that missed the entry only because of that delete takes it out. Those groups are written right after the undeletes.

**Test.** `MemberUndoTest.aReplaceHasTheLastWordOnAMemberThatTheJobHadDeleted`. The model had the same mistake: it spared every member that the real replace had missed. It now spares only those that are deleted in the second directory too.
