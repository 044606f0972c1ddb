# An undo missed changes that were made while it ran

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A site was cut off just after an undo had begun. An administrator there replaced a group's members and some titles. The undo exited 0, and after the heal the removed member and the old titles were back. In another run, two undos at once both exited 0 and left the older job's values.

**Cause.** The undo asked once, at its start, whether every site was in reach and which undos had gone before. Only replaces of members on its own server made it look again.

**Fix.** After its writes it asks the sites again, and reads every change that has arrived since it began. It goes back to each entry that it wrote and someone else changed. A new mark, or a new change by the author, makes it begin again. A site that does not answer is a problem.

**Test.** `MeanwhileUndoTest`. The model's racer wrote only on the undo's own server, and never ran a second undo.
