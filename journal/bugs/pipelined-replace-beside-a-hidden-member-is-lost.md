# A pipelined replace beside a hidden member was lost

**Found by** a model, in black-box testing of real servers.

**How it showed.** A delegate added a member, and at once replaced the members. Both got success, and the replace did nothing.

**Cause.** Beside a hidden member a replace becomes a difference. That was worked out once, from an entry that did not show the add yet.

**Fix.** It is worked out at each check, from the entry as the write finds it. A first fix only made the pipeline wait, and missed [the same race between two connections](replace-erases-a-hidden-member-who-was-just-added.md).

**Test.** `HiddenNamesTest.aReplaceMeetsTheValuesThatWereAddedWhileItWaited`.
