# An undo erased a manager that the author had only written again

**Found by** a model, in black-box testing of real servers.

**How it showed.** A `manager` was imported, or set before its entry existed. A job deleted and added it in one modify. The undo said `set manager`, exited 0, and left none.

**Cause.** The job's write stored the name a second time, bound to the entry, beside its older form. The history shows only an add, so the undo deleted the name, and a delete by name ends every form. The first guess, that a backdated write lost its own add, was wrong: there was no add.

**Fix.** `NameEdits` compares by meaning. A name that shows, and would show without the author, is left alone. An `owner` or `member` that gives a right only in the author's form still goes, and the undo now lists it as left out.

**Test.** `ReferenceUndoTest.aManagerThatWasOlderThanItsEntryOutlivesBeingWrittenAgain` and `aValueThatTheJobMadeCountGoesAndIsListed`.
