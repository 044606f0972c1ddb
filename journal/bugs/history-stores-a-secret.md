# The history stored a secret

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A script wrote a secret attribute and deleted its definition at once. `ratchet history` printed the value.

**Cause.** The history records a change a moment later, and took an attribute without a definition for a plain one.

**Fix.** `ReadAccess.secret` now counts such an attribute, for all its callers. `undo` lists it and leaves its value, since it may as well have been plain.

**Test.** `PasswordUndoTest.anAttributeThatLostItsDefinitionBeforeItWasRecordedIsNeitherStoredNorVoided`.
