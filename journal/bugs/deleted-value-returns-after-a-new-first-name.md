# A deleted value returned after a new first name

**Found** by a model that read the rule for [an attribute with a new first name](new-first-name-in-a-cut-keeps-replaced-values.md). Tests on two stores then showed each case.

**How it showed.** In a cut, one site gave `badge` the first name `tag` and added a value. The other site deleted it under `badge`. The value was gone after the heal, and came back later.

**Cause.** The value stays stored under one name, and a read hides it by the removal under the other. That needs the removal, the removed definitions, and both names in one attribute. Each of the three could go.

| What went | Fix |
|---|---|
| Either name forgot its removals. One thereby lost the delete, and the other gave the value a new stamp. | The write that forgets removes those values again, under the name that forgets. Every earlier edit is here by then, so it undoes none. |
| The schema condensed 256 KiB of removed definitions, and the rule was then off for all attributes. | For an attribute that has several names, the first removed definition, and the last with each list of names, are never condensed. `attributeTypes` never forgets, which leaves room for some hundred thousand removed definitions. |
| The old name was dropped, or became an attribute of its own. | Such a change is refused while an entry has an ended value, and names the entry. A replace there removes the value for good. The check reads every entry, as that for DNs does. |

| Not built | Why |
|---|---|
| Every write of the entry removes the ended values for good | An entry may never be written again. And a condensed removal ends every add of its version, so it would end a conditional add that steps from the same stamp elsewhere. |
| Reads ask whether the names were one attribute at the time of the delete | The next replace of the other attribute takes the delete's stamp away. |
| Names that have both been first never part | It needs no search, but an attribute could then never be renamed, or lose its definition. |

**What no server can refuse.** If the old name is dropped during the same cut, that server has not seen the delete. The delete then counts for the old name alone, like any write to an attribute that has meanwhile lost its definition.

**Tests.** In `OtherNamesTest`, `theNamesPartOnlyOnceNoEndedValueWouldReturn` and the four after it.
