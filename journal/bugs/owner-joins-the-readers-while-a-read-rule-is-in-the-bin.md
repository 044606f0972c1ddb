# An owner joins the readers while a read rule is in the recycle bin

**Found by** a tester, on real servers.

While a read rule was deleted, the owner of the group that it admits added herself. After the undelete she read what the rule hides. A deleted milder policy had the same gap.

**Cause.** `Configuration.favorsMembers` followed deleted groups, but looked for the rule in sets of live ones. The reference model does not judge a delegate's writes under read rules or policies.

**Fix.** It reads each entry that it reaches, live or deleted, to see whether it is a read rule, a milder policy or a read-only server's entry.

**Test.** `UndeleteTest.nobodyJoinsAGroupThatADeletedRuleWouldFavor`.
