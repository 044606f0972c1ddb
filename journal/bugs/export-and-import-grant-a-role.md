# An export and an import made an administrator

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** The administrators' group had a member value that was older than its entry, and so gave no role. In the imported directory that entry was a full administrator.

**Cause.** The export wrote such a value like any other, and the import linked it.

**Fix.** An export with `cn=config` lists those values of groups that give rights (`UnboundMembers`), and the import keeps them as text. `recover` leaves them out, and says so.

**Test.** `ExportedRightsTest.aMemberThatWasWrittenBeforeItsEntryIsStillNoReference`, `UndoTest.aBackupGivesNoRoleToAnEntryThatIsNewerThanItsMemberValue`
