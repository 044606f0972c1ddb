# A domain's policy bars an account that has its own

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** An account whose fine-grained policy had no maximum age was locked by the domain's `maxPwdAge`.

**Cause.** The import knew no such policies.

**Fix.** It works out the one that governs each account, through nested and primary groups, and carries it over. The new policy lists accounts, because Ratchet would merge the policies of several groups where the domain picks one. `follow` compares everything again when a group that leads to such a policy changes.

**Test.** `CarriedOverTest.aFineGrainedPolicyComesBeforeTheDomains`.
