# A waiting write borrowed a newer version

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** A modify that added a `mail` value and replaced `title` waited in a pipeline. Another `mail` value was added meanwhile. The modify then beat a `title` that another site had saved 0.4 s after it was sent.

**Cause.** A change had to pass the highest version on *any* value of the attributes that it edited. The check for newer writes looked only at the *same* values. So the write was neither refused nor kept its date.

**Fix.** `OverwrittenVersion` counts only the values that are edited. It cannot for names, URLs and added attributes, whose equality depends on versions or on the schema. So a second rule catches whatever raises a version: a late write is refused if its version is over 120 ms above its date, and a newer change has touched its entry.

The second rule alone would have refused adds of different values to one attribute. We also thought of a step for each edit, in place of a raised version. `Doubts` does not follow stepped edits, so a conditional write could have passed one in silence.

**Test.** `OvertakenWritesTest.itDoesNotBorrowTheVersionOfAnotherValue` and the one after it.

**Cost.** A late edit of a DN-valued or added attribute gets (52) after a newer edit of another of its values.
