# A unique rule let an earlier replace erase a later add

**Found by** a model, in black-box testing of real servers.

**How it showed.** A modify swapped an address and a telephone number during a cut. At the heal an earlier replace erased the number.

**Cause.** The write went to the owner for its address. There every attribute with a deleted value was placed as if a condition had read it.

**Fix.** Only an assertion and `Counters` are conditions. One definition serves the route, the placing of edits and the rule for late writes.

**Test.** `CountersTest.aSwapOfTextIsNoCondition`.
