# The help desk's history shows a hidden membership once its group is deleted

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** A rule whose scope is one group hides its members. After the group's delete, a member's history said that she had joined it.

**Cause.** `HiddenMemberships` judged a deleted group by the nearest entry above its name, which lies outside the scope. If another entry had taken the name, it went by that one's kind of members.

**Fix.** Such a name also goes by the scopes that have no entry. One that marks an orphan or a conflict's loser is hidden by any scope. In the history, a name that a deleted entry may have had is judged for both `member` and `uniqueMember`, so a rule on one of them can hide more there than it did while the group lived.

**Test.** `DeskHistoryTest`.
