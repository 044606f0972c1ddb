# Follow deleted everything that its account could not read

**Found by** a model, reading the manual, and then shown on real servers.

**How it showed.** With a unit hidden from its account, the command deleted all of its people.

**Cause.** A hidden entry looks like a deleted one, and there was no cap.

**Fix.** A comparison that would delete a large share deletes nothing, and asks for `--max-deletes`.

**Test.** `FollowTest.aLargeShareIsDeletedOnlyOnTheOperatorsWord`
