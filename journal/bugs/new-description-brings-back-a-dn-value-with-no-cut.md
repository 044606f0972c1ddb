# A new description brought back a DN value, with no cut

**Found by** a model, trying to break [the fix for changed definitions](new-description-brings-back-a-deleted-value.md) on real servers. No release has the bug.

**How it showed.** A text attribute held one DN in two spellings, and was redefined as a DN. The value was deleted, and came back when the definition's `DESC` changed.

**Cause.** The delete removed only the spelling that was shown. The other was merely hidden by that removal, until the definition changed.

**Fix.** A delete removes every stored spelling of the value.

**Test.** `OwnSchemaTest.aDeleteEndsEverySpellingOfTextThatBecameADn`.
