# Recovering a group dropped members who were renamed meanwhile

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** `recover` exited 0, people who were renamed while it ran had lost their membership, and the next holders of their names got it.

**Cause.** It turned entryUUIDs into names, compared those with a later listing, and wrote a replace that was judged later still.

**Fix.** Members are compared by ID, and only the differences are written. Each write says which entry it means by each name, also for other DN values, its target and its parent. It is refused if one was renamed, and is then worked out again with half as many members. `follow` copies names and has no IDs to go by.

**Test.** `MemberChangesTest`, `TailTest.aWriteThatMeansAnEntryByItsNameSeesItsUnshownRename`
