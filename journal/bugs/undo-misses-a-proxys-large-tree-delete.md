# Undo missed a proxy's large tree delete

**Found by** a model, testing real servers after reading the code.

**How it showed.** A portal deleted a unit of 4,500 for an administrator. An undo of the portal's changes made none.

**Cause.** The hiding kept the author but not the proxy, so the steps named none.

**Fix.** It [keeps both](../listing-a-tree.md), and so does each step.

**Test.** `TreeDeleteTest.itsStepsNameTheProxyOfTheRequest`.
