# An undo overruled a later replace of a group's members

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job swapped two members, and an administrator then replaced the list. The undo put back one whom the list left out, and removed one whom it had.

**Cause.** The history had only the replace's difference.

**Fix.** A replace records the members that it kept: see [what a write kept](../what-a-write-kept.md).

**Test.** `MemberUndoTest.aLaterReplaceHasTheLastWordOnEveryMember`
