# An ended member keeps a class from being removed

**Found by** a model, in black-box testing of real servers.

**How it showed.** While a server was down, a group whose only member had ended refused the removal of the class that allows `member`, with 65. A `groupOfNames` let its last real member be removed.

**Cause.** `MemberEditor.anyLeft` counted the values that are stored past their end.

**Fix.** It counts only those that show, and so may have to pass all that have ended.

**Test.** `EndedValuesTest.theSchemaCountsOnlyTheMembersThatShow`.
