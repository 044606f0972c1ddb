# A losing rename took a value that was added by itself

**Found** by a model that read the merge rules, and tried them on real servers. During a cut, one site added the `uid` anna. The other renamed the entry to it, and the first then moved the entry. The move won the name, and the saved value was gone.

**Cause.** A value has one last word. The rename's word replaces the add's, and ends when the rename loses.

**Fix.** From format 6 on, a rename's word only *covers* the value's last plain add or removal. When the rename loses, its word is dropped and the other counts again. A rename of an older format keeps its meaning, so servers agree whenever they were upgraded.

| Option | Why not |
|---|---|
| Give the rename's word a low version, so that an unseen add beats it | A naming value is tied to its rename by having the same stamp. With a lower one, its own rename ends it. |
| Store no value with a rename, and show it from the name | Every renamed entry would be mended at each read. |
| Let the winning move stamp the values that it sees | That brings back a value which another site has deleted. |

Three first drafts would have given unequal bytes.

- A covered add in a part of its own, at the record's end, loses its place among the values of its change. It now stays in the runs of stamps.
- Keeping a lost cover only while the value has no other word depends on whether a replace came first.
- Dropping a lost cover can empty its attribute, and with it the spelling of that name. An empty attribute is now stored as an empty list of removals.

**Cost.** A moved entry stores its naming value twice.

**Tests.** `MergingTest.aRenameThatLosesLeavesAValueAsItsOwnEditsDid`. `MergeTest` mixes both kinds of rename in random orders and folds.
