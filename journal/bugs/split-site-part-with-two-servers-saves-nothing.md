# Two servers of a split site saved nothing

**Found by** a model, testing partitions on real servers.

**How it showed.** A site of five split into two servers and three. The two were not each other's witnesses, and refused every write with (52).

**Cause.** A new witness list counts only once an old witness or a majority of voters holds it. After a revert those are the servers that are asked, so a list that neither has seen would hide saved writes from the gate.

**Not fixed.** Two promises disagree here: writes go on in each part with two servers, and a server that reaches none of its witnesses refuses them. These ways to keep the first were thought through:

| Way | Why not |
|---|---|
| Let the two name each other | Revert one while the split moves, and it opens on its old witnesses' word without its saved writes. A deleted user signs in. |
| Also make a reverted server ask every server of its site | Safe, but one dead server among 23 would keep every reverted one closed until an operator removes it. Reverts are weekly, and such a split is rare. |
| More witnesses | Only moves the split that fails. |

The refusal writes nothing and says why, so it stays.

**Test.** The script of that name in `known-issues/`.
