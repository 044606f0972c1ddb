# Increments on two servers lose some

**Found by** a model, testing suspected losses on real servers.

**How it showed.** Two clients raised one number 100 times each, on two servers. All were saved, and the number rose by less than 200.

**Cause.** The server that takes an increment works out the sum and sends it as a replace. Of two concurrent sums the higher stamp wins.

**Not fixed.** [Two remedies](../two-arguments-checked.md#increments-on-two-servers-lose-some) were weighed, and neither was built.
A merging counter would get the total right and still give two clients one number. One owner for each counter would refuse increments in a cut-off site.

**Test.** The script of that name in `known-issues/`.
