# An old end hid a member who was added under her next name

**Found by** a model, in black-box testing of real servers.

**How it showed.** Ann's membership has ended while a server is down. A name that no entry has is added to the group, and Ann is then renamed to it. She is no member. An undelete in place of the rename does the same.

**Cause.** Her ended value and its end stay stored until every server has seen them go. An add takes the end away only if its value names her at that time, and `StoredEnd.countsFor` sees only the links in her own record.

**Fix.** From format 6 on, the first add of a text records when it began, and an end does not count for a member whom a later text names. That time merges by its maximum, also through a removal. Older texts have none, so no ended membership returns with the upgrade.

| Option | Why not |
|---|---|
| Take the end away at the add | Nobody knows then who will take the name. |
| Take it away at the rename | The renaming server may lack the value, and would have to edit every such group. |
| Let a text that is stamped after the end overrule it | A repeated add from beyond a cut would make an ended membership last, and give its rights back. |
| Record the beginning as a second, removed text | It needs no new format, but doubles the keys and edits of a group that is loaded before its people. |

**Cost.** Six bytes a text. A question about a member whose end has come reads the group's texts for her, if the directory has any.

**Tests.** `MergedEndsTest.aNameThatIsAddedAfterAnEndOutlastsItOnceTheMemberTakesIt`, and the two after it.
