# The undo of a deleted policy bars active accounts

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** The only policy with a `ratchetMaxIdle` is undeleted after more than that time. Everyone under it is dormant at once.

**Cause.** Only a modify starts a limit anew, and an undelete keeps its old stamp.

**Open.** This is a gap in [the rule for a limit that returns](undo-of-a-deleted-idle-limit-bars-active-accounts.md). We added no further exception. The exact fix would store since when sign-ins have been recorded without a break.

**Test.** `known-issues/signin/undo-of-a-deleted-policy-bars-active-accounts.py`, expected to fail.
