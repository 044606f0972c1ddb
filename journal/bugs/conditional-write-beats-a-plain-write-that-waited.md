# A conditional write beats a plain write that waited

**Found by** a model, checking a record of clients' requests on real servers.

**How it showed.** There is no fault. A replace of `manager` with B waits in a pipeline, while another client sets A. B is then saved and shown. Before the owner has seen B, it makes a write of C on the condition that the value is A. C stays, in 9 of 20 rounds. By the code, passwords and account state can go the same way.

**Cause.** A write that has waited gets the version of its arrival, or one above what it has seen. That is A's plus one. [A conditional write of such an attribute](../least-versions.md) gets A's plus two.

**Tried on paper,** before the fix.

| Option | Why it fails |
|---|---|
| Give the conditional write one more than it read | It ties with B, and [with an undo](undo-in-a-cut-erases-a-later-conditional-write.md). A second conditional write would still beat B. |
| Give B the clock's version | It then undoes newer writes that its server has not seen, which [its date](../one-date-for-a-write.md) is there to prevent. |
| Give B the version of 119 ms after its arrival | That leaves room only if A came early in those 120 ms, and only for so many conditional writes. It would hide the bug in this script, and not end it. |
| A version of two parts, of which conditional writes raise only the lower | Exact, and the one to build. It changes every stamp's stored form, and each comparison of a version with a time. |

**Fix.** [A step](../one-order-of-writes.md), which leaves no room between a conditional write and what it read. It had to count after the whole stamp, and not just after the version.

**Test.** `ConditionalEditsTest.aWriteThatWaitedAndRoseOnlyByOneComesAfterwardsToo` and `soDoesOneOfTheSameVersion`. `BrokenOrderRulesTest` puts the old rule back.
