# A poll missed the people of a unit in LostAndFound

**Found by** a model, in black-box testing of real servers.

**How it showed.** One side of a cut deleted an empty unit, and the other added a ward of 1,100 people below it. After the heal, polls by number and by time returned the ward and none of its people, whose names had all changed.

**Cause.** A batch that moves over 1,024 entries dates none of them. `EntryDates` made up for that only below an entry that was renamed or [had lost its name](poll-misses-the-people-of-a-unit-that-lost-its-name.md). An orphan is neither, and its own date is a floor that is not in its record.

**Fix.** Below an orphan, the orphans' floor counts as the date of the move. Those entries may so be sent again after a later conflict. A unit of over 1,024 that leaves LostAndFound because its parent is undeleted was thought to be missed, but a test has since shown that it is not.

**Test.** `PolledMovesTest.andThoseBelowAUnitThatHasLostItsParent`.
