# A member was lost when three servers raced a rename

**Found by** a model, reading [the fix for two servers](removing-one-member-ends-another-across-a-cut.md). The fix for [waiting values](../waiting-values.md) had brought the bug in.

**How it showed.** One site renamed dan to danny, a name that a group listed already. In the other, one server added dan and another removed danny. After the heal he was no member. A test then showed it on one server that restarted between the two edits.

**Cause.** Both edits were later than the rename, which was taken to mean that they named one entry.

**Fix.** A stamp does not say what its server had seen, so only the run that made a rename is taken to know of it. `FormerNames` records that run. A condensed removal has no run, and counts across no rename.

**Weighed, and not built.** Each link and owner could say under which name it was written. That is exact, but adds to every membership's stored form, or needs a second value for each one that was ever renamed.

**Test.** `WaitingValuesTest.soDoesWhatTwoServersWroteThatBothLackedTheRename`. `NamesModel` has the same rule.

**Cost.** One more key for each change that renames or deletes. And where a third server did know of the rename, a removal across the cut loses again, as it did in 0.4.0: `OpenBugEditsTest`.
