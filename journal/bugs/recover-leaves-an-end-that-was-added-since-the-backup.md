# `recover` leaves an end that was added since the backup

**Found by** the directory's model.

**How it shows.** An entry is in both `member` and `uniqueMember` of a group, and has an end that the backup lacks. `recover` takes it out of one of the two, exits 0, and leaves the end.

**Cause.** `EndChanges` took every edit of a member to clear its ends. That holds only if the membership begins or stops.

**Fix.** If the other attribute has the member too, the end is removed by itself.

**Test.** The model's history of this name.
