# An orphaned read rule stopped hiding

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** One site added a rule to a container under `cn=config` that the other deleted. After the heal the saved rule had no effect.

**Cause.** Only entries below `cn=config` were read as rules.

**Fix.** Rules and policies under `cn=LostAndFound` go on restricting, and give nothing. Only administrators see them.

**Test.** `NarrowedRuleTest.anOrphanedRuleOrPolicyRestrictsAndGivesNothing`
