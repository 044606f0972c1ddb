# An undo loses an unseen replace beside a delete

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** During a cut, one site replaces Ann's address. The other deletes the old one, and a job there replaces the attribute. After the job's undo she has no address.

**Cause.** [If one of two rival changes is a replace](undo-puts-back-the-replace-that-lost-a-cut.md), the values that the author found return. Here the author found none.

**Fix.** The last change that is not void decides, whatever the author had seen. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `EarlierRivalsUndoTest.anUnseenReplaceOutlivesADeleteThatTheJobHadSeen`.
