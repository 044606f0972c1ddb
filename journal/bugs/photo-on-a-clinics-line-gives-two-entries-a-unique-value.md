# A photo on a clinic's line gave two entries a unique value

**Found by.** A model, testing real servers after reading the code.

**How it showed.** While 8 MB crossed a line of 2 Mbit/s, an increment in another site got unavailable (52), and two adds of one address both succeeded.

**Cause.** The owner's wave waited behind the photo, so the owner turned each request away. Their servers took that for an owner out of reach, and checked by themselves.

**Fix.** A wave [waits only for what can have been saved](../what-a-wave-waits-for.md), and misses a site whose line is blocked. A write that a reachable owner turns away is refused.

**Test.** `OwnerHistoriesTest.aLargeWriteThatIsNotSavedYetHoldsUpNoConditionalOne`, and `ConditionalWriteTest.aUniqueValueGoesToTheOwnerUnlessThatIsOutOfReach`.
