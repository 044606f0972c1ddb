# A group with a schema fault took no new member

**Found by.** A model, reading the code.

**How it showed.** An entry whose classes do not allow `member`, as an import may keep it, refused another with (65).

**Cause.** To spare a read, the check took the entry to have had no members, so its fault seemed new.

**Fix.** A fault makes it read whether there were any.

**Test.** `EffectiveEditsTest.aGroupThatMayNotHaveMembersButHasSomeTakesMore`.
