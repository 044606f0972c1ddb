# What an expiry may and may not do

**Status:** partly replaced by [A site's members, their leases, and one vector for each round](site-members-and-rounds.md).

An expiry took a clone out of the topology and nothing else. It stayed a voter and a witness, vanished from the status, and could take its whole site with it.

| Question | Answer | What else we considered |
|---|---|---|
| When does silence count? | While a majority of voters, and another server of the clone's site, serve. | Voiding in the ledger any expiry whose site has no active server. Long-discarded clones would then come back when a site is renamed or closed, and cut the cluster off. |
| Is it still a voter? | It is voted out by an ordinary proposal, which may shrink the set. | Dropping it from every set at once, as a removal does. The clone may be alive, and two majorities could then miss each other. |
| Is it still a witness, here or for another site? | Yes. It may hold the only other copy. The status names it and `remove` takes it. | Dropping it loses a saved write in `ExpiryHistoriesTest`. |
| What of a new machine at its address? | A new clone skips those expired witnesses of the last holder that it cannot dial. | Skipping them for any expired address: a clone that is reverted to its own snapshot must still wait. Skipping them for an empty disk too was built, and 2 of 2,500 seeds then opened without a write. |

A disk knows that it has served at its address because its identity keeps the last witness list that counted through a revert, and forgets it when the address changes.

We also built a recall: whoever met an expired server swapped journals with it, and the root of a tree dialled the voters. It is in commit "Make a clone's expiry complete, and never take a site away by it".
With the recall patched out every story still converged, because the servers of a site all link to each other and a lone site takes a [detour](progress-and-detours.md). So it was deleted.

## What is left

- The last servers of a site never expire, nor do clones that are half of the voters. They stay in the status until an operator removes them.
- Clones that are over ten minutes old count toward "most of the site" until they expire. If they are the larger part and the power fails within that hour, the rest wait for `remove`.
  They cannot tell discarded clones from clones that went on saving behind a cut.
