# A later removal lost to a value that was written before its entry

**Found by.** A model, by testing unchanged servers of the unreleased 0.5.0 in two sites across a cut.

**How it showed.** One site added a member and an owner whom only the other site had. The other added and deleted the same values later. After the heal they were back on every server. It was the same with the sites' parts swapped.

**Cause.** One DN has several stored forms: a name below an ID where its entry is missing, and an ID or a link where it is not. A removal stamped only the forms that its own server knew.

**Fix.** The forms are [brought together as they are read](../waiting-values.md). A replace no longer removes a second form of a member whom it keeps, since that would now end him.

**Test.** `WaitingValuesTest`, and `NamesModelTest`, which now removes values that the other server holds in another form. The script that showed it passed on four servers with the fix.

**Cost.** Not timed. If any group has a member that is text, each of a person's groups takes one more cached lookup. In a group that has lost such a value, each text and each test of a member takes a few seeks.
