# A poll missed the people of a unit that lost its name

**Found by** a model, in black-box testing of real servers.

**How it showed.** Both sides of a cut added `ou=ward` with 1,100 people. After the heal, a poll by `uSNChanged` in the loser's site returned none of those who now had the conflict name above them.

**Cause.** A batch that moves over 1,024 entries dates none of them. `EntryDates` made up for that only below an entry that had been renamed, and the loser of a conflict never was.

**Fix.** An entry that has lost its name counts too.

That still missed a unit that got its name back when the winner went, since its record does not show that. The batch does date such a unit. So a batch that displaces entries and cannot date all below them now raises a floor of its own, and for entries older than that floor the date of every ancestor counts. They can so be sent once too often, after an edit of an ancestor.

**Tests.** `PolledMovesTest.andThoseBelowAUnitThatHasLostItsName`, `andThoseBelowAUnitThatGetsItsNameBack` and `andThoseBelowAUnitThatGetsItsParentBack`.
