# Remove leaves a member under her second uid

**Found by** a model, in black-box testing of real servers.

**How it showed.** The help desk's page lacked a group that listed Ann by her second `uid`. Remove said that she had left a group that still listed her so.

**Cause.** `DeskView.holding` took only her first `uid`.

**Fix.** It takes [every value](groups-lack-a-unique-member-with-a-uid.md) by which a group can hold her.

**Test.** `DeskActionsTest.aGroupThatHoldsHerByAnyValueIsListedAndLeft`.
