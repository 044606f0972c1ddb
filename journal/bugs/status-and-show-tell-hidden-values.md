# The status and `show` tell hidden values

**Found by** a model that read the manual and the code, and showed it on real servers.

A monitor saw a hidden person among the largest users, and among a read-only server's members. `show` printed the value of an attribute that had become a secret, in its list of stamps. An auditor saw the name of a deleted hidden scope.

**Cause.** Each of those printed its text without asking the read rules, or the value's type. A deleted scope's name lies outside the base, and such names all passed.

**Fix.** Names in a person's answers go through `ReadAccess.seenName`, which judges a deleted scope by its last name. Stamps are masked like values.

**Test.** `PersonsTest.noHeaderHidesACommandAndNoStatusNamesAHiddenPerson`, `BrowserTest.aStampShowsNoValueThatHasBecomeASecret` and `DeskHistoryTest.aHiddenEntryIsLookedUpLikeAMissingOne`.
