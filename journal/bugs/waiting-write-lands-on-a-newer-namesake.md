# A waiting write landed on a newer namesake

**Found by** a model, in black-box testing of real servers.

**How it showed.** An add of a member waited for 1.5 s. Meanwhile the name went to a new account, which then joined the group.

**Cause.** Only what a write overwrites was compared with its date.

**Fix.** So are the names by which it finds its entry, its parent and its values, as after a freeze.

**Test.** `OvertakenWritesTest.aNamesakeOvertakesAWriteThatNamesIt`.
