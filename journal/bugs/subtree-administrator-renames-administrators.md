# A subtree administrator renamed an administrator

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** She renamed the unit that an administrator's account lay in, and his sign-ins then got 49.

**Cause.** A rename was checked on its top entry only.

**Fix.** It is refused if any entry below holds a role.

**Test.** `WriteEffectsTest.aUnitThatHoldsAnAdministratorIsNotRenamed`
