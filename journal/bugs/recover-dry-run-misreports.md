# A recover's dry run named the wrong action

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** It said "undeleted", and the real run added the user again, which lifts her lock.

**Cause.** The real run learned what the bin could do by trying, and the dry run assumed that it could.

**Fix.** Both ask `DeletedCopies.canUndelete` first, and check the name and the parent alike. A taken number still shows only in the real run.

**Test.** `RescueTest.recoverTakesTheBinFirstAndItsDryRunSaysTheSame`
