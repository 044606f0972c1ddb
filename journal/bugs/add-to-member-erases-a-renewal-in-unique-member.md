# An add to `member` erased a renewal in `uniqueMember`

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** Ann's time in a group's `uniqueMember` ended during a cut. One site renewed her there, and the other then added her to `member`. After the heal the renewal was gone. No release has the bug.

**Cause.** [The add also drops her ended value](add-to-member-revives-an-ended-unique-member.md) from the other list. That removal had the add's stamp, and so beat a write that it had not seen.

**Fix.** It has the least version that beats the ended value, like the server's own removal of such values. That needs format 5.

**Test.** `EndedValuesTest.butNotIfAnotherServerHasRenewedHerThere`.
