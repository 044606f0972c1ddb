# A new first name in a cut kept replaced values

**Found** by a model that read the merge rules, and tried them on real servers. During a cut, one site gave an attribute a new first name and wrote a value. The other site's later replace left that value standing.

**Cause.** A record keeps stamps by the first name that the writer knew, since a merge must not depend on the added schema. A read joins the values of both names.

**Fix.** As an entry is read, a replace or a delete under one name ends the earlier values under another, if it was made after the attribute got that name (`RenamedAttribute`). We had thought that nothing stores that time. The removed definitions do: it is when the last one ended that had only one of the two names, and no later edit of the definition moves it. Nothing new is stored.

The rule is off if each name has had a definition of its own, since those were two attributes, and their values are all kept.

| Option | Why not |
|---|---|
| Give each attribute one stored name for life | This was the plan. But values that were written under the new name would vanish when the old one is dropped, or pass to a new attribute that takes it. The old name would have to be reserved for good, and every read would have to translate it. |
| Keep the old first name until every server has seen the new one | It needs a chore and a stored note, and has the same fault for as long as a server is down. |
| Go on writing under the name that the entry has | An entry that lacks the attribute has none, so the two sides still differ. |

**Three faults of the first version.** The directory's model found a lost delete after a new first name and a new rule. The rule was a false lead: the attribute had had both names from the start, in the other order. So no removed definition lacked one, and that was taken for doubt. It means that they were always one attribute. A test for the false lead then found a second fault. A delete under the other name was compared by today's rule, so it missed a value that was equal for its own server, or hid one that was not. `Spellings` now judges it, as under one name. Last, two sites can each define the attribute during a cut, with different first names. The definition that loses is never removed, so the stored ones now count too (the history `two-first-definitions-lose-a-delete`).

**What stayed.** The ended value is still stored, and [could show again](deleted-value-returns-after-a-new-first-name.md).

**Tests.** `OtherNamesTest.aServerThatLacksTheNewNameEndsEarlierValuesUnderIt`, and the five after it.
