# A replace just behind an expiry lost an extension

**Found by** the test suite on an overloaded machine, and traced by a model.

**How it showed.** `writingBackWhatWasReadLosesNoExtension` failed once.

**Cause.** By reading: a replace that was checked again behind the expiry's write found the ended member among the pending values, and removed it. That removal beat the other site's extension.

**Fix.** A replace leaves ended members alone, wherever it meets them.

**Test.** `MergedEndsTest.writingBackWhatWasReadLosesNoExtension`, which does not force that order.
