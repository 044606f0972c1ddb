# An undo deleted an account that joined a group while it ran

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job had added 3,000 accounts. While it was undone, administrators on the same server put some of them into a group. The undo deleted 2 to 6% of those. 0.6.0 did so too.

**Cause.** The undo deletes an entry only if it is unchanged since its history was read. That went by `uSNChanged`, which a new membership does not move.

**Fix.** A delete that relies on an unchanged entry also compares its memberships, both those that are shown and those that are only journaled. Our first guess was that only the journaled ones were missed. The script still failed with that half.

**Test.** `TailTest.aDeleteOfAnUnchangedEntrySeesItsNewMembershipShownOrNot`. The script then lost none of 107, 113 and 117 accounts.
