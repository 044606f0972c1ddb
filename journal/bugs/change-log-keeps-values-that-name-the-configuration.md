# The change log kept values that name an entry of the configuration

**Found by.** A tester.

**How it showed.** A `member` or `seeAlso` that named a rule went stale in a copy when the rule was renamed or deleted.

**Cause.** The log knew no DN outside the base.

**Fix.** It follows those names too, and still has no record of the entries.

**Test.** `ChangeLogValuesTest.aValueFollowsAnEntryOfTheConfiguration`.
