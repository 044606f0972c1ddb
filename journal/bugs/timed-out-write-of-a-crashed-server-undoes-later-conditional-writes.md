# A crashed server's unanswered write undoes later conditional writes

**Found by** a model, checking a record of clients' requests on real servers.

**How it showed.** A server journals a plain write and crashes before any other has it. Conditional writes of that attribute are then saved. When the server returns, the old write wins: a counter is set back, or an abandoned password replaces a saved one.
0.6.0 does this to counters. For passwords and the other attributes with [least versions](../least-versions.md) it is new.

**Cause.** A conditional write keeps the version that it read, so that [any plain write that the owner has not seen](../ordering-plain-writes.md) comes after it. That is needed for one that is saved, or may yet be. No stamp tells those from one whose client will never get an answer.

**Tried on paper,** before the fix.

| Option | Why it fails |
|---|---|
| Give a conditional write the clock's version, as 0.6.0 did for passwords | It then undoes a *saved* reset that its condition never saw. That loses a saved write, where the present rule makes an unanswered one late. |
| Raise its version to the clock's, less the longest wait for an answer | A write can be acknowledged a minute after its stamp, so one that is seconds old would still win. One that a cut-off site had saved would lose. |
| Raise it to the time at which the owner last heard every site | A server that was paused just after a stamp gets that write acknowledged later. Both clients then have success, and no order explains it. |
| A restarted server drops the end of its journal if no witness has it | A witness that was reverted looks the same, so the write may have been saved. It also needs every witness before the server says anything. |
| The last but one, and a server acknowledges no write that is older than a time that it has promised to the owner | Sound, as far as we can see. It is a new protocol between every server and the owner, and turns a pause into unknown outcomes. |

**Fix.** The last of those, as [notices](../one-order-of-writes.md). Only a write that races a conditional one of its own attribute pays for it.

**Left.** The old write still wins if a whole site was out of reach when the conditional one was made.

**Test.** `OrderHistoriesTest.aCrashedServersWriteLosesToALaterConditionalOne`, and `ConditionalEditsTest.underItsNoticeItPassesAnOlderOneAndSaysSo` for each kind of attribute.
