# An undo left an undeleted loser marked

**Found by** the directory's model.

**How it showed.** A job deleted a person and undeleted her. On another server, which had seen only the delete, it added a namesake. The undo deleted the namesake and exited 0, but she kept her `CNF:` mark and could not sign in.

**Cause.** Only a void rename made the undo give an entry its name again.

**Fix.** So does a void undelete that was the entry's last claim of its name. An entry that was a loser already makes no such claim, and stays one.

**Test.** The model's history of this name.
