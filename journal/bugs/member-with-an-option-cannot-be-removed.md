# A `member;lang-de` of 0.4.0 could not be removed by itself

**Found by** a model, testing data that was upgraded from 0.4.0 on real servers.

**How it showed.** Deleting a group's last `member;lang-de` got (65), though the group had other members. 0.4.0 refuses it too. The in-chain rule also missed such a value, which `(member=DN)` found.

**Cause.** The schema check left out `member` unless the request wrote it, so the value with the option seemed to be the last member. The in-chain rule read only memberships.

**Fix.** The check reads whether members are left if the request writes the attribute with any option. The in-chain rule also matches the group that holds such a value.

**Test.** `OwnSchemaTest.aMemberWithAnOptionCanBeRemovedUnlessItIsTheLast` and `everyKindOfFilterFindsAValueWithAnOption`, and `ReadRuleTest.aChainUnderARuleReachesAMemberWithAnOption`.

**Left.** The value is still plain text. It gives no `memberOf`, so a chain does not lead on through it.
