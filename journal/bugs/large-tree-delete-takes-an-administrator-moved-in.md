# A large tree delete took an administrator who was moved in during a cut

**Found by** a model, testing real servers after reading the code.

**How it showed.** A subtree administrator deleted a unit of 30,000, and with it an administrator whom another site had moved in.

**Cause.** Rights were checked before the hiding, but the steps took whatever was below the top by then.

**Fix.** The steps take only [the entries that were checked](../listing-a-tree.md). Others become orphans.

**Test.** `TreeDeleteTest.movesThatItHadNotSeenChangeNothingOfWhatItDeletes`.
