# An extension is lost to an edit of another end

**Found** by a model that read the code for broken promises, and tried them on real servers. A cut-off site moved Bob's end, and then ended Ann's membership, which the other site had extended. She stayed out after the heal.

**Cause.** The server's removal had to beat the versions of all the group's ends, and so beat the extension too.

**Fix.** A server removes an ended member from the store only once every server has seen the end: see [the merge rule](../one-rule-for-ends.md).

**Test.** `MergedEndsTest.anExtensionOutlivesARepeatedAddAndAnEditOfAnotherEnd`.
