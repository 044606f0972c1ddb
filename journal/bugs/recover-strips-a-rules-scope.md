# Recovering cn=config stripped a rule's scope

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A unit was deleted, and `recover` of `cn=config` then removed it from two rules. Its administrator became a full one, and anonymous callers read everything.

**Cause.** A copy leaves out values whose entries are deleted, and the write that followed was not checked.

**Fix.** A copied write keeps a rule's deleted scopes, and cannot remove its last one. A rule that is added again without any gets `cn=nothing`.

**Test.** `NarrowedRuleTest.aCopyCannotStripARulesScope`
