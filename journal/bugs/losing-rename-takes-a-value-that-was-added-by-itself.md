# A losing rename takes a value that was added by itself

**Found** by a model that read the merge rules, and tried them on real servers. During a cut, one site added the `uid` anna. The other renamed the entry to it, and the first then moved the entry. The move won the name, and the saved value was gone.

**Cause.** A value has one last word. The rename's word replaces the add's, and ends when the rename loses.

**Not fixed.** These were tried on paper.

| Option | Why not |
|---|---|
| Keep the last plain word of a value beneath the rename's, and show it again when that ends | This is exact. But a plain removal must be kept too, or the order of arrival matters, so it changes the record of ordinary renames. A server of 0.6.0 merges the old way, and the two would differ for good. It therefore needs a new edit, a new flag on stored values and a new part of the record, which condensing, forgetting and `undo` must all know. It is the one to build. |
| Give the rename's word a low version, so that an unseen add beats it | A naming value is tied to its rename by having the same stamp. With a lower one, its own rename ends it. |
| Store no value with a rename, and show it from the name | Every renamed entry would be mended at each read. |
| Let the winning move stamp the values that it sees | That brings back a value which another site has deleted. |

**Test.** The script of this name in `known-issues/merging`.
