# An entry came back after a large tree delete

**Found by** a model, testing real servers after reading the code.

**How it showed.** A person who had been read as deleted with her unit was back after a cut healed, and signed in. The other site had moved her out.

**Cause.** The delete named only the top, and its steps went by where entries were by then.

**Fix.** The delete [lists its entries](../listing-a-tree.md), and hides and deletes them wherever they are.

**Test.** `TreeDeleteTest.movesThatItHadNotSeenChangeNothingOfWhatItDeletes`.
