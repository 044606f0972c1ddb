# The undo of a deleted idle limit barred active accounts

**Found by** a model, in black-box testing of real servers.

**How it showed.** `ratchetMaxIdle` was deleted, and `undo` put it back after more than its length. Every account got 49, however lately it had signed in.

**Cause.** No sign-in is recorded while no policy has a limit, and the undo kept the limit's old start, [so as to wake nobody](undo-wakes-every-dormant-account.md).

**Fix.** A limit that returns after more than half of its length without a recording counts from its return. That wakes the dormant, who could sign in all that time anyway.

No rule is exact, since nothing says who signed in meanwhile. The half is a compromise: after a shorter gap the dormant stay barred, and so is an account whose only recent sign-ins fell into the gap. The script `undo-of-an-idle-limit-misses-a-sign-in-of-the-gap` shows that. The exact fix is to go on recording for ever once there has been a limit, but then nobody could turn those writes off.

**Test.** `BarUndoTest.aLimitThatWasLongOffCountsFromItsReturn`.
