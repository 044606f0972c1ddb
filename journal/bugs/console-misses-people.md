# The console's lists missed people

**Found by** a model, using the console of real servers in a browser.

**How it showed.** The search found no "de la Cruz", and no 山田太郎 by 太郎. "Show more" skipped an entry if another was deleted between two pages. A slow search replaced the answer to a later one.

**Cause.** A word of under three characters matched only at a value's start, though the index needs three bytes. Pages were offsets. Answers were shown as they came.

**Fix.** Only the longest word must suit the index, by its bytes. Each answer has everything up to the end of its page, for at most 501 pages. Only the last search is shown.

**Test.** `ConsoleTest.peopleAreFoundByPartOfANameAndPagedPastTwoHundred` and `aSlowSearchDoesNotReplaceALaterOne`
