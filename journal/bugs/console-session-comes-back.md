# An ended console session worked again

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** An administrator's account was disabled and enabled, lost and regained its role, or was deleted and undeleted. A session that was not used in between still worked.

**Cause.** The right was checked only when the token was presented, and nothing recorded the gap.

**Fix.** A session keeps the versions of what its right rests on: the account's locks, its deletes, and each membership up to the rule (`Tenure`). It ends when any of them differs.

**Test.** `TenureTest`
