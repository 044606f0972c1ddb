# Two servers of a split site saved nothing

**Found by** a model, testing partitions on real servers.

**How it showed.** A site of five split into two servers and three. The two were not each other's witnesses, and refused every write with (52).

**Cause.** A new witness list counts only once an old witness or a majority of voters holds it. After a revert those are the servers that are asked, so a list that neither has seen would hide saved writes from the gate.

**Not fixed.** Two promises disagree here: writes go on in each part with two servers, and a server that reaches none of its witnesses refuses them.
Any way to keep the first makes a reverted server wait for every server of its site that stopped with it. [One was built](../two-site-remedies-that-lost.md#any-two-servers-of-a-split-site-save), and passed this case.
With it, one dead server kept the other seven of a site closed, where five open today. The refusal writes nothing and says why, so it stays.

**Test.** The script of that name in `known-issues/`.
