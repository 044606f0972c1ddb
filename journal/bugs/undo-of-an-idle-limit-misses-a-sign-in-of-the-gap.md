# The undo of an idle limit missed a sign-in of the gap

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** The only `ratchetMaxIdle` was deleted, Ann signed in, and an undo put the limit back with its old start. She soon became dormant.

**Cause.** No sign-in was recorded while no policy had a limit.

**Fix.** Recording goes on after a limit is turned off. A limit keeps its start only after a gap of under half its length, so the shortest one that can still return is twice the gap, and sign-ins are recorded as finely as that one needs. The writes thin out to one a week for each account.

**Left.** A policy in the recycle bin is not read, so sign-ins go unrecorded while the only policy with a limit is deleted. If it is soon undeleted, the same can happen. `known-issues/signin/sign-in-is-not-recorded-while-the-idle-limit-is-in-the-bin.py` shows that.

**Test.** `BarUndoTest.aSignInWhileTheLimitWasBrieflyOffCounts`.
