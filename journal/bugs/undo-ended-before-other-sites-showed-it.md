# An undo could end before other sites showed its writes

**Found by.** A model, reading the code.

**How it showed.** It was not seen on real servers. A site that lagged could save an edit of an entry that the undo had deleted, after the undo had last asked it.

**Cause.** The undo asked only for what the other sites had saved, and did not wait for them to show its own writes.

**Fix.** Its question now follows its server's last write, as the owner's follows a notice.

**Test.** `OwnerHistoriesTest.afterAnExchangeEverySiteHoldsWhatTheServerHadSaved`.
