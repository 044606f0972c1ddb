# The renewal of an ended membership is refused

**Found** by a model that read the code for broken promises, and tried them on real servers. An add just after the end got attributeOrValueExists (20), and the member was then removed.

**Cause.** Writes saw the stored members, and reads only those whose time was not up.

**Fix.** Both ask `GroupEnds.hasEnded`. So an add or a replace begins a new membership, a delete gets noSuchAttribute (16), and no edit of ends brings the member back.

**Test.** `MergedEndsTest.writesTakeAnEndedMemberForNone`, and `EndUndoTest.aRenewalIsTakenBack`.
