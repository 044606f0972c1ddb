# The exchange of tables stopped at a bad sector

**Found by** a model, reading the fix for [unreadable sectors](unreadable-sector-is-never-repaired.md), and then on real servers.

**How it showed.** Two servers on btrfs each had one unreadable page, at different places of one table. Neither was repaired after 100 s.

**Cause.** The giver's copy ended at the first EIO, and so would the splice of the taker's own file.

**Fix.** Both work on a copy of a damaged table in which such a page is filled in (`BadPages`). The same two servers were sound again after 17 s.

**Test.** `BadPagesTest`. The exchange itself has no test with EIO in the project, as it needs a device that fails.
