# A hidden member stopped a replace in a group with a policy

**Found by** a model, in black-box testing of real servers.

**How it showed.** The replace got 50, which also gave the hidden member away.

**Cause.** The check of who leaves a policy judged the modify as it was sent.

**Fix.** It judges the modify as it will be made.

**Test.** `HiddenNamesTest.oneThatAReplaceKeepsDoesNotLeaveItsPolicy`.
