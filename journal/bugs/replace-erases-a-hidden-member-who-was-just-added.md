# A replace erased a hidden member who had just been added

**Found by** a model, in black-box testing of real servers.

**How it showed.** An administrator added a hidden account while a delegate replaced the members. Both got success, and the account was no member, in about 17 of 20 groups.

**Cause.** The entry showed no hidden value yet, so the replace stayed whole.

**Fix.** [The difference is worked out at each check](pipelined-replace-beside-a-hidden-member-is-lost.md).

**Test.** `HiddenNamesTest.aReplaceMeetsTheValuesThatWereAddedWhileItWaited`.
