# An import takes an export that is cut short

**Found** by a model that tested the operator's commands on real servers. An export was cut in the middle of a value, as a full disk or a killed server leaves it. `init` exited 0 with half of the people and none of the groups.

**Cause.** LDIF has no end, and the exporter wrote none of its own.

**Fix.** An export begins and ends with a comment (`ExportMarks`), and an import refuses a start that has no end before the next start. Other programs skip comments.
Each mark is a paragraph of its own, so a script that picks entries by paragraph drops both or neither. Whoever cuts a file on purpose is told to delete its first line.

Refusing every last line that has no line break was rejected: editors save such files, and a cut between two lines would still pass.

**Limit.** Other servers' exports, and those of earlier releases, have no marks, so a cut in them still shows only if it breaks a line's syntax.

**Test.** `SearchOutputTest.anExportMustHaveEnded`.
