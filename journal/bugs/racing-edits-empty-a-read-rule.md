# Two edits on one server emptied a read rule

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Two administrators each removed one of a rule's two attributes at the same moment. Both succeeded, and anonymous callers then read every attribute.

**Cause.** The check ran before the writes were ordered, so each saw two values.

**Fix.** It runs on the entry as the ordered write finds it. An emptied rule would also open nothing now.

**Test.** `NarrowedRuleTest.ofTwoRacingRemovalsTheLastIsRefused`
