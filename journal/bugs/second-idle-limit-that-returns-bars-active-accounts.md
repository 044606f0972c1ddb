# A second idle limit that returns bars active accounts

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** Two policies lose their `ratchetMaxIdle`. Long after, two undos put them back. Everyone under the second is dormant at once.

**Cause.** The limit that has just returned passes for one that kept the recording of sign-ins on.

**Open.** This is a gap in [the rule for a limit that returns](undo-of-a-deleted-idle-limit-bars-active-accounts.md). We added no further exception. The exact fix would store since when sign-ins have been recorded without a break.

**Test.** `known-issues/signin/second-idle-limit-that-returns-bars-active-accounts.py`, expected to fail.
