# Two edits of a dynamic group passed one "unchanged since"

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** Both got 0 under the same `(modifyTimestamp<=T)`, in 7 of 8 rounds.

**Cause.** A search shows such a group with the date of the latest change, but the assertion used its own date in whole seconds.

**Fix.** The bound is compared with the fraction too, as an equality is.

**Test.** `DynamicGroupsTest.onlyOneEditPassesAsUnchangedSinceADate`.
