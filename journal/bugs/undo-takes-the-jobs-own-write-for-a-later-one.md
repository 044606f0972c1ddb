# An undo takes the author's own write for a later one

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job added a member, and then deleted and added her in one modify. The undo kept her, and listed a later change.

**Cause.** That modify stamps the membership anew and changes no value, so it leaves no event. The undo then cannot tell whose stamp it is, and takes it for another's.

**Not fixed.** Taking such a stamp for the author's would undo another's repeated add. Recording an event for it would settle both, but adds one for every permissive add that changes nothing, and was not built.

**Fix.** The history has an event for a value that is only written again. Older history lacks it, and the member is then listed. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `MemberUndoTest.aMemberThatIsWrittenAgainGoesByWhoDidThat`.
