# A new first name in a cut keeps replaced values

**Found** by a model that read the merge rules, and tried them on real servers. During a cut, one site gave an attribute a new first name and wrote a value. The other site's later replace left that value standing.

**Cause.** A record keeps stamps by the first name that the writer knew, since a merge must not depend on the added schema. A read joins the values of both names.

**Not fixed.** These were tried on paper.

| Option | Why not |
|---|---|
| As an entry is read, let the latest replace under any name end the earlier values under the others | Two attributes that a definition has made one look the same. An upgrade would hide the saved values of one of them. |
| The same, but only for a replace that came after the names were joined | This is exact, but nothing stores that time. A definition's stamp moves with each later edit of it, which would bring values back. Former definitions are forgotten in time, and imported names have none. It needs a lasting note in the schema, and the same rule for single removals. |
| Go on writing under the name that the entry has | An entry that lacks the attribute has none, so the two sides still differ. |

**Test.** The script of this name in `known-issues/merging`.
