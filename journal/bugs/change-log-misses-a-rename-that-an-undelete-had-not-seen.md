# The change log missed a rename that an undelete had not seen

**Found by** the directory's model. No release had it.

**How it showed.** One side of a cut deleted a person and undeleted her, while the other renamed her. After the heal the log had no `modrdn`, and its next record used a DN that no consumer knew.

**Cause.** The log took the last claim of a name for the last rename. But an undelete [claims a name and gives none](../undelete-claims-a-name.md), so the earlier rename had won.

**Fix.** It goes by the stamp that gave the name.

**Test.** The model's history of this name.
