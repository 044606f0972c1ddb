# A write that had crossed said `saved alone`

**Found by** the simulator, with `order` and the seed 420003509 on 28bb17a7.

**How it showed.** A plain write raced a conditional one as a partition began, and was saved alone. Its answer waited for the owner's word, which came after the heal. It still said `saved alone`, though two sites had the write by then. Nothing was lost, but a careful client would have raised an alarm for nothing.

**Cause.** The answer was chosen before that wait.

**Fix.** It is chosen again when the wait ends.

**Test.** `OrderHistoriesTest.aWriteThatCrossesWhileItWaitsForTheOwnerDoesNotSayThatItIsSavedAlone`
