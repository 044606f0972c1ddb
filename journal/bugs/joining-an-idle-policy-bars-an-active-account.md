# Joining a policy with an idle limit barred an active account

**Found by.** A model, reading the code.

**How it showed.** An account that had just signed in joined a policy whose `ratchetMaxIdle` had been set long before. It was dormant at once.

**Cause.** Sign-ins were recorded only for accounts that already had a limit.

**Fix.** Once any policy has one, they are recorded for every account but the administrator: see [one definition](../one-definition-of-barred.md).

**Test.** `StrongSignInTest.someoneWhoSignsInIsNotDormantOnJoiningAnOldPolicy`.
