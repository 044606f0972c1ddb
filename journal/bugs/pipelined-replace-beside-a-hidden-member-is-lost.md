# A pipelined replace beside a hidden member was lost

**Found by** a model, in black-box testing of real servers.

**How it showed.** A delegate added a member, and at once replaced the members. Both got success, and the replace did nothing.

**Cause.** Beside a hidden member a replace becomes a difference from the entry as it is shown, and the add was not shown yet.

**Fix.** A replace of names waits until the earlier updates of its entry are shown.

**Test.** `FootprintTest`.
