# An undo left the author's value once its attribute had a new first name

**Found by** a model, in black-box testing of real servers.

**How it showed.** The old value came back beside the job's.

**Cause.** The undo looked for stored values only under the attribute's present name.

**Fix.** Events and stored values are read under all of an attribute's names.

**Test.** `MeaningUndoTest.valuesGoBackThoughTheirAttributeHasANewFirstName`
