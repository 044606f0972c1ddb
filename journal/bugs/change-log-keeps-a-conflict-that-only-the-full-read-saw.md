# The change log kept a conflict that only the full read saw

**Found by.** The model, in seeds 23 and 30, once its consumers began at any step.

**How it showed.** A copy kept `cn=LostAndFound`, an orphan's place or a loser's marked name for good.

**Cause.** The conflict had ended before the log compared the directory with its imagined copy, so no record spoke of it.

**Fix.** An entry gets a new add if a rival leaves its name, or if an entry above it is undeleted while the copy has it. The container of orphans gets a delete if it may have shown. The same add is meant for entries that a large delete hid before it was undone, which no test forces.

**Test.** `ChangeLogBacklogTest.anOrphanThatOnlyTheFullReadSawGoesBack`, and the history `change-log-keeps-a-losers-name`. One shape is still open: the container stays if the undelete is numbered before the move that made the orphan.
