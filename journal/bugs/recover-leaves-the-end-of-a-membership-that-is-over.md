# `recover` leaves the end of a membership that is over (open)

**Found by.** The model's seed 44, in one CI run. It had passed in earlier ones.

**How it shows.** One server deletes a subtree. Another adds a member to a group, with an end. The end comes, the servers meet, and `recover` brings the backup back. It reports no problem, and the group still shows that end.

**Cause.** Read, and not traced: `EndChanges` keeps the end of a member that is deleted or past its end, since that member is still stored. The end goes only when `SpentEnds` takes both out.

**Why it came by chance.** Each server draws how long its chores wait, which is the only chance that we found on this path. The model's servers now all use the median of that draw. Seed 20 then meets it too, with a group that was deleted.
We did not check whether the end goes by itself when the chores next run. The model compares before they do.

**Test.** The model's two histories `recover-leaves-the-end-…` are expected to fail. Their seeds are skipped until then.
