# The recover of 0.4.0 failed on an upgraded server

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** It ended with the text of a `NullPointerException`.

**Cause.** Its request lacks a list that this version added.

**Fix.** A list that is left out is empty.

**Test.** `UndoTest`
