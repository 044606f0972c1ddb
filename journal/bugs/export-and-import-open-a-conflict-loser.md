# An import opened a conflict's loser

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** After an export and an import, the loser signed in and was no longer listed.

**Cause.** The import took its marked name for an ordinary one.

**Fix.** A name that ends in the mark and the entry's own `entryUUID` is stored as a loser again, by `UnmarkedLoser`. That works for old exports too.

**Test.** `ImportedConflictTest`.
