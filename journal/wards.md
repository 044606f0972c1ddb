# A reverted witness asks its wards

**Status:** partly replaced by [The gate asks a group of the site](gate-asks-the-site.md).

A young clone leans on older servers that do not lean on it. Such a witness could be reverted, and serve again without the second copy that it had confirmed.
A revert of the clone then lost the write, though the two reverts came in turn.

| Option | Finding |
|---|---|
| The gate needs every server whose list names it | Not built. A dead server's list never changes, so discarding a clone would block its witnesses' reverts for an hour. |
| **The witness keeps a list of its wards** | Built. It drops a ward within 200 ms of losing its link, and whoever holds that record holds all that the witness had confirmed. On a plain ring every ward is also a witness, so no record is written. |
| The same, and no confirmation until that list is witnessed | Not built. Servers that start together would wait for each other in a circle. |

The cost is that a server which is reverted while a ward is out of reach, and before it has noticed, stays closed until the ward is back or removed.

A first version listed every ward at once. With it three simulated trials of traffic and delay missed their limits, by 4 to 10%. A ward is now listed after 300 ms, and one in another site only if it has no witness at home.

That leaves a gap: a ward that reaches only this witness from 300 ms after it links to it or sooner, while the witness reaches nobody else. Then no third server hears of the list.
`status --safe-to-revert` refuses in that state. Three scripted histories use this gap to get past the gate, since they test other rules.

## Later: the gap is closed

The third option is now built. The circle came from waiting for a *confirmation* of the list, which a lone witness might itself withhold. A witness now asks its own witnesses outright whether they hold the list, and any server answers that.
The 300 ms are gone, since wards are rare. A server also counts as a ward once it is its site's only member, though its dead mate is still on its witness list.

The cost: a site's only server saves nothing through a witness that has just taken it on and reaches nobody else. After each new link, its first write waits for that witness's round trip to its own.
