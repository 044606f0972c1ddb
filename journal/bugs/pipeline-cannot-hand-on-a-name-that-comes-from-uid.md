# A pipeline could not hand on a name that comes from `uid`

**Found by** a model, comparing real servers of two releases.

**How it showed.** A rule named only `sAMAccountName`. One connection gave Ann a new `uid` and password, and then gave her old `uid` to Bob. The second write overtook the first, and got constraintViolation (19).

**Cause.** [The check](new-uid-takes-another-accounts-sign-in-name.md) had learnt of names that come from `uid` and `cn`. `UniqueFootprint`, which orders a pipeline's writes, had not.

**Fix.** It asks `SignInNames` too. A write that may change an entry's names counts as giving and freeing all that the entry can take from its values. That is more than it does, which costs only some waiting.

**Test.** `WaitingWriteTest.aSignInNameThatComesFromUidIsFreedBeforeItIsGiven`.
