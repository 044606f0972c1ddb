# An undo leaves an account deleted whose number it frees

**Found by** a model, in black-box testing of real servers.

**How it shows.** A job deletes Ann, and gives her `uidNumber` to Bob, who had none. The undo says that the number is taken and exits 1, though it then takes the number from Bob. A second run brings her back.

**Cause.** Numbers are settled first, among the entries that have one both now and without the author. Bob loses his only with his other values.

**Open.** We built a fix, and took it out again. Such a holder stepped aside to a spare number if the plan for its values removed the number.
A model then broke that on real servers (`undo-leaves-a-group-with-a-spare-number`). The later edit was refused, since the group had got a `memberUid`, and the live group kept `gidNumber` 4294967294 for good. A run that ended between the two steps left 1,490 accounts on spare numbers.
That is worse than having to run the undo twice. A sound fix would remove the number and its class in the step that frees it.

**Test.** The script of this name in `known-issues/recovery/`.
