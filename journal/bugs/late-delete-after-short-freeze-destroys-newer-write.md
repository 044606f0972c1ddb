# A delete that waited out a short freeze destroyed a newer write

**Found by** a model, freezing real servers.

**How it showed.** A client sent a delete to a server that was frozen for 0.7 s, gave up, and saved a new password for the account elsewhere. The account went at the thaw, 5 times of 5.

**Cause.** The guard judged only the attributes that a write names, and a delete names none.

**Fix.** For each entry that the change deletes it judges every stamp: attributes, members and memberships.

**Test.** `LateDeletesTest.aDeleteDestroysNoNewerWrite`.

**Cost.** Such a delete of a group that was edited around the freeze lists its members on the replica's thread. It was not timed.

**Left.** The removal of a member leaves no stamp in its group, so it does not stop the group's delete.
