# A later namesake took a group that was written before its member

**Found by.** A model, by testing unchanged servers of the unreleased 0.5.0 in two sites across a cut.

**How it showed.** One site loaded a group and then its member and owner. The other added another person under that name. After the heal the second person was the member and the owner.

**Cause.** A value that waited for a name went to its holder, and a conflict is won by the last to take the name.

**Fix.** It goes to [the first of all who took the name](../waiting-values.md), losers too. A loser's rename or delete now records when it had taken the name. An add or an undelete is stamped above the name's last release.

**Test.** `WaitingValuesTest`, and `NamesModelTest`, where both servers now give out one name during each cut. The script that showed it passed on four servers with the fix.

**Cost.** Not timed. An add takes one more index lookup. An add that arrives after a later holder has left its name makes polls send every entry with a DN value again.
