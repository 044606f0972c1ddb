# An undo overruled a later replace of the classes

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job took one class from an account and gave it another. An administrator replaced `objectClass`. The undo changed both classes back, and exited 0.

**Cause.** A replace of classes is stored as the edits that it makes, and the history did not show that it was a replace.

**Fix.** From format 7 on, a replace of classes, definitions or indexes carries the values that it kept, as one of members does. The undo treats them alike.

**Test.** `OthersChangesUndoTest.aLaterReplaceOfTheClassesHasTheLastWord`. The model's requests now edit classes too.
