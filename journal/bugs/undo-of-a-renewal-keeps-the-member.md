# The undo of a renewal kept the member for good

**Found by** the test suite on an overloaded machine, and traced by a model.

**How it showed.** `aRenewalIsTakenBack` failed whenever the server had announced the first end before the renewal.

**Cause.** `undo` took that announcement only for the loss of the end, and so thought that the member had been there all along.

**Fix.** All that a server's write of ends takes away counts as lapsed.

**Test.** `EndUndoTest.aRenewalIsTakenBack`, which now waits for the announcement.
