# A waiting delete takes a newer member with it

**Found by** a model, reading the fix for [a waiting delete](waiting-delete-erases-a-newer-saved-edit.md), and then shown on real servers.

**How it showed.** A group's delete waits in a pipeline. Another client meanwhile adds a member, and gets success. The delete is made, where a newer edit of any other attribute would have refused it. A tree delete does the same to newer edits below its top. `ratchet undelete` brings all of that back.

**Cause.** The check of dates reads the stamps in the record that is deleted. A membership is stored in its member's record.

**Tried on paper,** before the fix.

| Option | Why not |
|---|---|
| Read the record of every member, or of every entry below | That is up to millions of reads on the thread that makes all of a server's writes. It also misses a member that the newer write removed. |
| Remember the date of each entry's last change, as is done for whole sets | Exact while the table reaches back far enough, and the one to build. Every change would pay for it on every server, also in a replay, and 65,536 places last only 22 s at 3,000 writes a second. |

**Fix.** The second, as the [table of rival writes](../one-order-of-writes.md#late-writes). Changes wait undecoded until a late write asks, so the others do not pay.

**Test.** `OvertakenWritesTest.aNewerMembershipOvertakesTheDeleteOfItsGroupAndOfItsMember` and `aNewerEditBelowItsTopOvertakesATreeDelete`.
