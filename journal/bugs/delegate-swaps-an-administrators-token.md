# A delegate swapped an administrator's token

**Found by** a model, testing real servers after reading the code.

**How it showed.** A subtree administrator renamed the unit that held her token, and renamed a token of his own to the old name. His codes were then her second factor.

**Cause.** Her `oathTOTPToken` was text, which does not follow a rename. The guard looked only at the present name of the entry that was written.

**Fix.** A rename counts under both names, with all entries below them. This is part of [one definition](../who-may-change-a-sign-in.md).

**Test.** `SignInWritesTest.aTokenThatIsKnownByNameIsNeitherMovedAwayNorReplaced`
