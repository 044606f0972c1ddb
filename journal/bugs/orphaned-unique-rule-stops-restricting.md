# A unique rule in `cn=LostAndFound` stopped restricting

**Found by** a model, testing real servers after reading the code.

**How it showed.** One site deleted a container while another added a unique rule below it. After the heal, two people could get one address, and everyone could read the rule.

**Cause.** The list of the classes that count in `cn=LostAndFound` lacked unique rules and certificate rules.

**Fix.** It has both. A stray certificate rule signs nobody in, but its revocation lists still count.

**Test.** `SignInWritesTest.aUniqueRuleInLostAndFoundStillRestricts`
