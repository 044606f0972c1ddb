# An undo made a timed membership permanent after an extension

**Found by.** A tester, trying to break the fix.

**How it showed.** A job deleted one member's expiry and gave another one. An administrator extended the second by delete and add. After the undo the first was a member for good.

**Cause.** The [wider rule for corrections](undo-missed-a-correction-of-several-values.md) took the expiries for the values of one plain attribute.

**Fix.** A change of an expiry is never a correction of the others.

**Test.** `EndUndoTest.anExtensionOfOneMembersEndSaysNothingOfAnothers`.
