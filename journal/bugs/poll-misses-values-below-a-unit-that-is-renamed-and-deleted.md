# A poll missed the values below a unit that was renamed and deleted at once

**Found by** the model of the directory.

**How it shows.** A `member` names no entry yet, below a unit that was deleted and added again. Across a cut, one site renames the new unit and the other deletes it. When the delete arrives, the value goes back to the old name, and polls and the feed miss its group.

**Cause.** A value below a deleted entry shows the name that the delete had seen. Only a rename made `AffectedReferrers` look for values below an entry.

**Fix.** A delete that names its entry otherwise than the store does counts as the rename of a container.

**Test.** The history of this name, and `poll-misses-values-below-a-unit-that-is-deleted-under-two-names`.
