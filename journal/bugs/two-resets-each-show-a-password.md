# Two resets each showed a password

**Found by** a model, by using the page in a browser as a help-desk worker would.

**How it showed.** Two workers reset one person's password at once. Both were shown one, and one of those never worked.

**Cause.** A reset had no condition.

**Fix.** It carries the state that the page showed, and is written only if the entry is unchanged. The owner checks that while it is in reach.

**Test.** `DeskActionsTest.ofTwoResetsFromOnePageOnlyTheFirstShowsAPassword`.
