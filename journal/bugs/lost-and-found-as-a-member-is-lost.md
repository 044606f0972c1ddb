# LostAndFound was lost as a member, and missed by filters

**Found by.** A model, by reading the code of the unreleased 0.5.0. A test of the store then showed it.

**How it showed.** Adding `cn=LostAndFound` to a group while it existed succeeded, and the value was gone. One that was added while it did not exist was shown, and `(member=...)` missed it. So did `(owner=...)` while it did not exist.

**Cause.** A link lies in its member's record, and this entry has none. Its ID was stored as text, where no search looked.

**Fix.** It is always stored as text, and a search for that name reads the ID's keys too.

**Test.** `WaitingValuesTest.lostAndFoundIsAValueWhetherItExistsOrNot`.

**Cost.** None.
