# The change log showed hidden values once their unit had moved

**Found by.** A model, reading the code.

**How it showed.** A rule hid `carLicense` under `ou=closed`. Once `ou=ward` had moved out of that, a reader found the values that its entries had had there.

**Cause.** A record was judged by its entry and its parent as they were at the time of the search.

**Fix.** It is judged by the names that it has, and only while the scopes have the names of that time.

**Test.** `ChangeLogSearchTest.aValueThatWasHiddenStaysSoWhenItsEntryMovesOn`, and `ChangeLogRightsTest.theLogShowsNothingThatNoSearchEverShowed`.
