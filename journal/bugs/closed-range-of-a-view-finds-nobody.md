# A closed range of a computed attribute found nobody

**Found by** a tester, on real servers with default settings.

**How it showed.** `(&(sAMAccountName>=a)(sAMAccountName<=f))` gave result 0 and no entries, while each bound alone found them. So did `userPrincipalName`, and any other view once it had an index.

**Cause.** The planner had two ways in. `and` handed a range straight to the code that looks for its other bound, and so passed over the step that asks where a view's values come from.

**Fix.** Every term goes through `Planner.plan`, which takes its siblings along. The other bound narrows only the part that reads the attribute's own index.

**Why the model missed it.** Its filters are equalities and presence tests of stored attributes. The new test takes every attribute that some entries show, and every view, with each kind of filter. Without the fix it fails for five attributes, three of which nobody had reported.

**Test.** `IndexedAsScannedTest`
