# A recovery gave a renamed member's place to a newcomer

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A group with a role had been loaded before its people. After a rename and a delete, `recover` removed the renamed member, wrote both old names, and exited 0. Two newcomers then became members.

**Cause.** Such members give no role. To keep it so, the command sent them as plain text, and they were no longer traced by their `entryUUID`.

**Fix.** They are sent by `entryUUID` like any other, and marked. The server keeps one that the group still has, and reports the rest, since writing one again would give it the role.

**Test.** `UndoTest.aBackupTracesAMemberThatIsNewerThanItsValue`
