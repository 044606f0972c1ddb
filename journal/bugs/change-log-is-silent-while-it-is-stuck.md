# The change log was silent while it was stuck

**Found by.** A model, reading the code.

**How it showed.** While the keepers in reach lacked events and another was down, a poll succeeded with no records.

**Cause.** The search took the end of a stuck log for the end of the changes.

**Fix.** It gives the records that there are, and then busy (51).

**Test.** `ChangeLogSearchTest.aStuckLogGivesWhatItHasAndThenSaysBusy`.
