# Forgotten definitions hid a value of two joined attributes

**Found by** a model that upgraded real servers from 0.7.0. It came with the fix for [a deleted value that returned](deleted-value-returns-after-a-new-first-name.md), and was in no release.

**How it showed.** An entry had values of two attributes, and a definition made them one. The schema then condensed 256 KiB of removed definitions, and the two names changed places. 0.7.0 showed both values, and the upgraded server only the later one. No partition was needed.

**Cause.** No known definition had one name without the other, so they counted as one attribute from the start. The later write then ended the earlier. But the definitions that said otherwise had been forgotten.

**Fix.** Once definitions are forgotten, an edit ends values under another name only from the earliest time at which the two were surely one. That is the last forgotten removal, or the first moment known of a remaining definition, whichever is earlier. If they always were one, the first change of their order precedes every such edit, so the first removed definition is never condensed.

| Not built | Why |
|---|---|
| No edit ends a value once anything is forgotten | It was the earlier rule, and brought back the deleted values of every renamed attribute. |
| The condensing write stores that time for each pair of names | It would close what stays, with one more kind of mark in the record. |

**What stays.** A definition has one stamp. If the first one is added again letter for letter, its first removal is no longer known. A value that was deleted under the other name before that, in a cut, then returns once the schema condenses. It takes an attribute that had both names from the start. The other choice would hide values that nobody deleted.

**Tests.** In `OtherNamesTest`, `soDoesOneOfAnAttributeThatAlwaysHadBothNames` and the two after it. The second expects what stays.
