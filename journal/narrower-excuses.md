# Narrower excuses in the simulator

**Status:** replaced by [A site's members, their leases, and one vector for each round](site-members-and-rounds.md).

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
| A clone is cut off until it expires, and goes on saving with another. Its disk is then replaced by another server's image, on the other side of the cut. It opens without its last writes, which arrive at the heal. | It looks exactly like a new clone at a discarded one's address, which must join with no operator. In seed 923812 at `8f06f11c` only the partner had expired, while the new clone waited for it. |
| A reverted site of most voters, whose new outside voters are out of reach or unknown. | Nobody in reach knows of them. Needing an old outside voter's consent would close it, but a dead one could then not be replaced without an operator. Recording deputies in each proposal would still miss the only server of a site. Neither was built. If the new voter joined after the snapshots, all servers in reach hold the same bytes as if it had never joined, and then they must open. |
| [A damaged journal and a witness with a new token](bugs/remains-without-writes-wait-for-a-suspect.md). | A new token cannot be told from a revert. |
| A stale read within one lease after a firewall begins to reject. | The manual excuses it. The checker does so only once a dial has met the firewall. In seed 204067 at `a1d89fe6` the writer's had, and the third server had yet to dial. Waiting out the lease would gain nothing, since the reader is split off and answers anyway. The checker stays as strict as it was. |
| A server that is cut off from all that it knows thaws, and answers without a write that a new clone shows. | The manual excuses a server that reaches no other. The checker counts on the clone to tell it, because the cut is older than the clone and does not cover it. But the reader has never heard of the clone, whose dial is tried again only every 500 ms. In seed 2185360 at `5098774b` it answered 19 ms after the thaw, with no link. The checker is unchanged. |
| The voters of one of three sites are dead, no server takes their place, and the cluster never comes to rest. | The entries converge. The other voters [write a presence](bugs/voters-vote-each-other-out-across-a-broken-line.md) four times within their patience, which a seed may cut from 60 s to 500 ms. `ReplicasConverge` wants an instant with no record on its way, and some seeds have none when it looks. In nine such seeds, such as 2196618 at `5098774b`, all that was outstanding at the limit was presences under 250 ms old. The checker is unchanged. |
| A server restarts in a cut-off site and applies control records the bulk way. A session only reads there, the site is lost, and the session gets busy (51) for ever. | A bulk apply counts all its changes as clients' writes, so the token names no position in another site. In seed 2378884 at `53e66714` two control records were a backlog. With the real tuning it takes over 10,000, with no client's write among them. No history shows it. |
| [Two reverts at once lose a new witness list](bugs/two-reverts-lose-a-new-witness-list.md). | The losses overlap. |

Four more have been fixed since: [a forgotten mate](bugs/mate-is-forgotten-with-its-link.md), [two leaders of a heal](bugs/two-heal-leaders-follow-each-other.md),
[a site that flips](bugs/cut-off-site-rejoins-at-every-turn.md) and [rival voters](bugs/voters-vote-each-other-out-across-a-broken-line.md).
