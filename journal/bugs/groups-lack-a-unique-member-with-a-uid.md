# The help desk lists no group that has a person with a UID

**Found by** a model, using the page in a browser.

**How it showed.** A `uniqueMember` has a UID behind Ann's name. Her page listed no such group.

**Cause.** `DeskView.holding` searched for her bare name, and the matching rule tells the two apart. For `memberUid` it likewise took only her first `uid`.

**Fix.** The list and Remove use every value by which a group holds her: each `uid`, and each `uniqueMember` with a UID that her groups have.

**Test.** `DeskActionsTest.aGroupThatHoldsHerByAnyValueIsListedAndLeft`.
