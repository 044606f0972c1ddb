# Clearing a limit that a rule never had voided the rule

**Found by** a model, reading the code for other users of backdated versions.

**How it showed.** A read rule without `ratchetAttribute` hid an entry. A client replaced that attribute with no values, as a form does for an empty field. If the write was conditional or had waited for 120 ms, the rule hid nothing afterwards. A role without a scope ended in the same way. Unit tests showed both.

**Cause.** `RuleLimit.wasGiven` takes a removed value, or an empty replace whose version lies behind its time, for the trace of a limit that was lost in a merge. Conditional and waiting writes have such versions too, and a permissive delete leaves a removed value.

**Fix.** A modify stamps nothing on a limit that the rule never had and still lacks. So it no longer beats a limit that another site has added unseen, and that one stays. A rule that was already voided in this way must be deleted and added again.

**Test.** `NarrowedRuleTest.norDoesOneThatHasWaited`, `aRuleStillHidesAfterAReplaceOfTheAttributesThatItNeverHad` and `andAfterAPermissiveDeleteOfThem`.
