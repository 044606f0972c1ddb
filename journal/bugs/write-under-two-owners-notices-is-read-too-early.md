# A write under two owners' notices was read too early (fixed)

**Found by** the simulator, with `order` and the seed 440011305 on 1a96fcac, as one of about 20,000 seeds. A model traced it. It was never released.

**How it showed.** A plain write was stuck on a server whose lines had stalled. An increment of the same attribute began, and its owner handed over. The next owner made the increment without seeing the plain write, whose client rightly got timeLimitExceeded (3). But a read at the stalled server then returned the plain value, which never counted. No saved write was lost.

**Cause.** The first owner had left its notice open. Nobody knows what such an owner has lifted, so the write counted as passed as soon as the next owner's first record came. `Doubts` refused the reads that were waiting, and forgot the write. It took for granted that the store no longer shows a passed write. Here nothing had overwritten it yet, and the second owner's notice was still open.

By the code, the same could happen with one owner, to a write of two attributes that was passed in one while a notice for the other was open.

**Fix.** Those reads are still refused at once. The write then stays in doubt under the notices that are still open, within the same 5 s. Later reads are refused only if one of those passes it too.

**Test.** `OrderHistoriesTest.aWriteUnderTheNoticesOfTwoOwnersIsNotReadUntilTheSecondHasDecided`. `BrokenOrderRulesTest` shows that it fails without the fix.
