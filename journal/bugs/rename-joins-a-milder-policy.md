# A rename joined a milder policy

**Found by** a model, testing real servers after reading the code.

**How it showed.** A delegate renamed an account to the name of a leaver whom a group without one-time codes still listed. Her password then signed in alone.

**Cause.** Policies counted every member value, while roles counted only those that named their entry when they were written.

**Fix.** Only [bound values](../bound-values.md) make a policy milder. The others still make it stricter.

**Test.** `BoundValuesTest.anUnboundMemberGetsOnlyWhatIsStricterInAPolicy`
