# Reading a group at one moment

**Status:** partly replaced by [Reads that do not wear out](wear.md).

**Problem.** A membership is in the member's record, so a list, a member test or a filter with two names reads many records. A batch that came between two of those
reads gave answers that were never true: both sides of a swap, neither, or members under two names of one unit.

| Option | Verdict |
|---|---|
| A RocksDB snapshot for each read | Not built. The cache, the tree and the kept lists have no versions, so each such read would go around all three. |
| A read lock around every such read | Not built. Searches run at low priority, and each write would wait for the slowest. |
| Repeat if any group changed meanwhile | Not built. At a shift change that is always. |
| Note what was read, ask the [history](store-history.md) afterwards, and lock only at the fourth try | Chosen. |

`Moment` notes the entries that some work looked up, and whether it missed a name. A list's members need no notes: whatever changes the list also dates the group, [for polls](what-a-poll-must-see.md),
or is a batch that counts for every entry. Work that reads one record and nothing else is never repeated. A repeated listing patches the kept list, so the try that holds the lock is short,
unless units are renamed all the while.

A search matches an entry and then encodes it. `Cursor.read` checks that both were of one moment, and otherwise takes the bytes back and does both again.

Planning a nested search reads whole groups, and must not hold the lock for a busy one. It adds whoever joined them meanwhile to its candidates instead.

**Costs**, none of them timed. A read that meets a batch which concerns it waits for that batch to be written. For a round of a bulk heal that includes every read of members, `memberOf` or a `manager`.
After 2 ms it leaves the network thread.
