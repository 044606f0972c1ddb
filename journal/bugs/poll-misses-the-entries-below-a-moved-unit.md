# A poll misses the entries below a moved unit

**Found** by a model that tested syncing clients on real servers. A ward was moved into a poll's base, and no poll by `uSNChanged` or `modifyTimestamp` returned its people.

**Cause.** A rename dated its own entry and those whose values name it, but none below it.

**Fix.** The batch already lists up to 1,024 descendants, to date their groups, and now dates them too. A larger move raises [the groups' floor](../what-a-poll-must-see.md).
An entry below a renamed one then counts as changed at that floor, or at that entry's last change if this is earlier. So a read of such dates looks up the entry's ancestors, which was not timed.

**Test.** `PolledMovesTest`.
