# A group's owner took an administrator's second factor

**Found by** a model, testing real servers after reading the code.

**How it showed.** A policy asked a group for one-time codes. Its owner removed one administrator, whose password then signed in alone, and added another, who was shut out.

**Cause.** A change of members was judged by the group, and never by who joins or leaves.

**Fix.** The writer must be allowed to reset each account that joins or leaves a policy's group. This is part of [one definition](../who-may-change-a-sign-in.md).

**Test.** `SignInWritesTest.onlyAnAccountThatOneMayResetJoinsOrLeavesAPolicysGroup`
