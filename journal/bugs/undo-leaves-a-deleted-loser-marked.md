# An undo leaves a deleted loser marked

**Found by** the directory's model.

**How it shows.** A job renames an entry, which loses that name in a conflict, and then deletes it. The undo exits 0, and the entry comes back with its `CNF:` mark.

**Cause.** A loser can only be undeleted as one, and the undo planned each entry once.

**Fix.** It plans such an entry again once it is back, and then gives it its former name. A dry run shows only the undelete.

**Test.** The model's history of this name.
