# Unlock lifts a permanent lock that the page never showed

**Found by** a model, in black-box testing of real servers.

**How it showed.** The page showed a lockout. Someone then locked the account for good, and a subtree administrator's Unlock lifted that.

**Cause.** Only [Enable](enable-lifts-a-permanent-lock-that-the-page-never-showed.md) and Reset compared the account with what the page had shown.

**Fix.** Unlock does so too if the account has a permanent lock.

**Test.** `DeskActionsTest.norDoesAnUnlock`.
