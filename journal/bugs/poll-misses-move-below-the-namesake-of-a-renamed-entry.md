# A poll missed a value that moved with the namesake of a renamed entry

**Found by** a model, trying to break [the fix for imported values](poll-misses-move-of-imported-value.md) on real servers.

**How it showed.** A member value lay below `uid=ann` and named no entry. She was renamed to `anna`, deleted, added again and renamed once more. The value moved, and neither a poll nor the feed brought its group.

**Cause.** A rename looked for values below its deleted namesakes, but not under the names that those had before.

**Fix.** If a deleted namesake has had another name, the rename dates every value. Following the chain of names would be exact, but it has no bound and the case is rare.

**Test.** `ValuesBelowTest.ifItWasWrittenBelowANamesakeThatHadAnotherName`.
