# A site that is reverted just after a heal loses new writes

**Found by** a model, testing sites on real servers with a slow WAN.

**How it showed.** While 25 MB of a cut's backlog crossed a line of 8 Mbit/s, a user was deleted and another added. The site was reverted, and both writes were gone.

**Cause.** A site counts as cut off until its backlog has drained, and saves on its own servers meanwhile.

**Not fixed.** These ways were thought through, and none was built:

| Way | Why not |
|---|---|
| Make new writes wait for the backlog | After a long cut, a heal would stop the site's writes for minutes. `when-cut-off = refuse` is for those who prefer that. |
| Send new writes ahead of the backlog | A server holds each run's changes as an unbroken series, and vectors, trims and session tokens all rest on that. A new write may also depend on the backlog, as the delete of a user who was added in the cut does. |

The status says that the site is cut off for just as long, and `status --safe-to-revert` refuses.

**Test.** The script of that name in `known-issues/`.
