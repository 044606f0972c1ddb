# Narrower excuses in the simulator

The checkers excused more than the manual does.

| Check | Before | Now |
|---|---|---|
| A saved write survives | Off for all writes after any two losses | Excused only if every server that had synced it was lost |
| A server shows a write or a delete | The same | Excused if two lost servers held it and it is newer than the last convergence, if most voters were lost, or if one of the losses went unnoticed |
| A session's token is honoured | The same | Excused only if the server that gave it was among the lost |
| IDs are unique | Off for the rest of a seed after a loss of most voters | Excused only between two runs, where a lost server held the claim of that pool |
| The cluster recovers | Any failure passed as "stuck" after such a loss | Never excused |
| A site shows a write | Off for 3.5 s after a split | Off until the two are linked and the reader has caught up, plus a round trip; at most those 3.5 s |

A read is still judged as it passes the leases. A server only gains changes until it answers, so that is the stricter moment.

One wrong guess: that a reopened address lacks a write only if two lost servers held it. When most voters are lost they also forget witness lists, and the manual excuses that.

The narrower check of splits found [one bug](bugs/restarted-writers-lease-hides-its-last-run.md).

## What still fails

The checkers call all of these failures.

| History | Why it is not fixed |
|---|---|
| A clone is cut off until it expires, and goes on saving with another. Its disk is then replaced by another server's image, on the other side of the cut. It opens without its last writes, which arrive at the heal. | It looks exactly like a new clone at a discarded one's address, which must join with no operator. |
| A reverted site of most voters, whose new outside voters are out of reach or unknown. | Nobody in reach knows of them. Needing an old outside voter's consent would close it, but a dead one could then not be replaced without an operator. Recording deputies in each proposal would still miss the only server of a site. Neither was built. |
| [A damaged journal and a witness with a new token](bugs/remains-without-writes-wait-for-a-suspect.md). | A new token cannot be told from a revert. |
| One line between two of three sites is down for longer than a voter's patience, and both ends propose new voters. A list of remote witnesses then needs a majority of both proposals, so a site can stay cut off until the heal. | Seen once, with a patience of half a second. Not attempted. |
| A stale read within one lease after a firewall begins to reject. | The manual excuses it. The checker does so only once a dial has met the firewall. |
| A site flips between cut off and rejoining at every turn, and each flip sends news to its mates, which spins (`CutOff.advance`). | Seen once in the last search. Not attempted. |
| A server that sweeps after a heal in bulk stays at its gate, at 3 of 37 changes. A stale read 12 ms into a partition. | Each seen once in the last search. Not traced. |
