# The change log missed a new name below a unit that moved on

**Found by** the directory's model. No release had it.

**How it showed.** A unit was renamed, and a unit inside it was moved elsewhere before that rename had its number. The entries of the inner unit got no `modrdn` for the first step, and their next record used a DN that no consumer knew.

**Cause.** The log looks for descendants in the directory, which is ahead of it. It made up for entries that had left since, but not for the entries below those.

**Fix.** It looks below them too.

**Test.** The model's history of this name.
