# An old end hides a member who was added under her next name

**Found by** a model, in black-box testing of real servers.

**How it shows.** Ann's membership has ended while a server is down. A name that no entry has is added to the group, and Ann is then renamed to it. She is no member. An undelete in place of the rename does the same.

**Cause.** Her ended value and its end stay stored until every server has seen them go. An add takes the end away only if its value names her at that time, and `StoredEnd.countsFor` sees only the links in her own record.

**Open.** These were tried on paper.

| Option | Why not |
|---|---|
| Take the end away at the add | Nobody knows then who will take the name. |
| Take it away at the rename | The renaming server may lack the value, and would have to edit every such group. |
| Let a text that is stamped after the end overrule it | Unlike a link, a text does not record when it began. A repeated add from beyond a cut would then make an ended membership last, and give its rights back. |
| Record that beginning for texts too | This is the one to build. It changes the stored form of members, and each question about an end must then read the group's texts. |

**Test.** `known-issues/groups/old-end-hides-a-member-who-was-added-under-her-next-name.py`, expected to fail.
