# A large tree delete takes an entry that had moved out

**Found** before release, by a model that tried to break [the listing of a tree](../listing-a-tree.md) on real servers. Accounts were added to a unit and moved out while it was being deleted. Two of 35 that had moved with success were deleted with it.

**Cause.** `ClosingTrees` checked the journal's tail only against the delete's first list, and refused only the writes that would outdate that one. An entry that came in meanwhile was on the second list alone, so its move out was neither refused nor noticed.

**Fix.** Every list is checked against the tail, and the newest is the one that is guarded.

**Test.** `TreeDeleteTest.itSparesAnEntryThatCameDuringItsFirstListingAndLeftDuringTheSecond`.
