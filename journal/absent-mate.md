# An absent mate stays a witness for a minute

**Status:** replaced by [The gate asks a group of the site](gate-asks-the-site.md) and [A stalled mate stays on the witness list](standby-witness.md).

The bug: [a WAN cut during a restart stops the mate's sign-ins](bugs/wan-cut-during-a-restart-stops-the-mates-sign-ins.md).

**What any fix must cost.** A and M are a site of two. A stops, and later the WAN fails.

1. A returns and saves a write, which M shows. M is reverted, and then reaches every server but A.
2. A never returns. M is reverted, and then reaches every server but A.

M's disk is the same in both, and so is all that the other sites have seen. M must stay closed in the first, so it stays closed in the second.
For as long as M is ready to serve with A in a cut, a reverted M therefore waits for A. Only that time can be chosen. It was 3 s.

**What was built.** If a new list would name no server of the own site, the old list's servers of that site stay on it, at the end, until they have been silent for a minute.
That is how long a voter may be silent. The replacements come within seconds, as before. Dropping the mate is an ordinary change of the list, so it does not happen during a cut.

**Why no answer gets stale or unsafe.** No safety rule changes. Only the choice of a list does, and the rules hold for any list:

- A server shows a change only once a member of a list that counts holds it. A mate that returns confirms only what it has synced.
- A suspect needs every member of its newest list, and a repair needs them all in reach. A longer list makes both ask more servers.
- The longer list counts by `list-handover`, like any other. Leases do not read the list.

One rule does look at who is listed. For `witness-asks-wards`, a witness lists a server of another site only if that server has no witness at home.
An absent mate must not pass for one, or a reverted witness would open without writes whose only second copy it had. So only the first member of a list is looked at now.
A live mate has always come first, and an absent one comes last. The record's format is the same, and 0.4.0 does not read the order.

**What it costs.** A server that is reverted, or restarts with no token source, within a minute of its last mate's death stays closed until the mate returns or an operator removes it.
The status lists three witnesses during that minute. A plain restart of the survivor begins the minute again.

**Other ways.**

| Way | Why not |
|---|---|
| Keep the mate until an operator removes it | It would end the bug. But a death would make every later revert of the survivor need an operator, against the promise that a dead witness is replaced. |
| Keep it in place of a replacement | The server would have one live witness, and the rule for wards would take it to have one at home. |

**Trials.** All eight histories of `SmallSiteHistoriesTest` with a cut failed before, and pass now. They cut the WAN 0 to 55 s after the stop.
On real servers the known issue's script, with its stop of 4 s, signs in on the mate.
Of seeds 1 to 6,000, only 1271 fails, as it does without the change. It is [a damaged journal and a witness with a new token](bugs/remains-without-writes-wait-for-a-suspect.md).
