# A compare saw half of a modify

**Found by** a model, reading the code. It was then shown in a test on a real store.

**How it showed.** One modify set a description and removed a member. A compare of that member, with an assertion on the new description, was true.

**Cause.** A group's record and its members are read apart, and only searches checked that both were of one moment.

**Fix.** A compare, and the assertion of a compare or a search, are read at one moment too.

**Test.** `CompareMomentTest`.

**Cost.** One more cached read of the entry for each. It was not timed.

**Left.** A write's assertion [was fixed later](assertion-sees-two-entries-at-different-moments.md). The feed was not looked at.
