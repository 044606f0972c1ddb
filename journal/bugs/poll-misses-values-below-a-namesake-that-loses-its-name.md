# A poll missed the values below a namesake that lost its name

**Found by** the [model of the directory](../one-model.md), with a history that had been saved for the change log.

**How it showed.** A group had members below `ou=icu`, which was deleted. Two servers then each added an `ou=icu`. The values passed to the first of those, which lost its name in the conflict, so they showed `ou=ICU CNF:…`. A poll by `uSNChanged` did not return the group.

**Cause.** `AffectedReferrers` looked for values below a name only if the batch had a rename. A conflict changes a name without one.

**Fix.** It also looks whenever the batch may change the names of entries that it does not touch.

**Test.** The history `change-log-follows-text-to-a-namesake`.
