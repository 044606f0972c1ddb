# A conditional rename overwrote a saved rename

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** A cut-off site renamed an entry. A second later the owner's site renamed it too, and asserted its old `uid`. After the heal the first rename was gone.

**Cause.** Only a modify had a notice and could take a step. A rename took its date, and so passed every rename that the owner had not seen.

**Fix.** An entry's name is a cell. A conditional rename announces it, and reports its lift, so a racing plain rename gets timeLimitExceeded (3). If a site has not shown the notice, it gets unavailable (52).
A step for the name would keep it available. We did not try that: former names, and the values that follow a name, order renames by their versions.

**Test.** `ConditionalEditsTest.aRenameIsRefusedUnlessEverySiteHasShownItsNotice` and the one after it.

**Cost.** A rename or move with an assertion fails while any site is out of reach, or over 5 s behind.
