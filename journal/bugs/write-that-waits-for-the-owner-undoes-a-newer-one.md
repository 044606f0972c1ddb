# A write that waited for the next owner undid a newer one

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The owner was killed. A modify of a unique `mail` and a password waited for its successor, and then replaced a password that had been saved a second later.

**Cause.** Every write that needed the owner was exempt from the rule for late writes, as if a condition had judged it. One that only claims a unique value has none.

**Fix.** The write's [one date](../one-date-for-a-write.md) goes with it to the owner. Only the attributes whose values a condition tests are exempt.

**Test.** `WaitingWriteTest.norDoesOneThatWaitsForTheOwner`, and `OvertakenWritesTest.anIncrementFollowsANewerValueButExcusesNoOtherEdit`.
