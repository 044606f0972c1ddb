# A site saved alone while another site was in reach

**Found by.** A model, in a [trial on separate machines](../where-the-time-goes.md) of commit 3b82a4a7. It is a [limit](../../docs/limits.md), and 0.7.0 has the same rule.

**How it showed.** Of three sites, `west` had been cut off, and had a backlog of 43M changes. In one second that cut ended and `north` was cut off, which had held the second copies of `south`.
`south` then fetched the backlog from `west`, which took 14 s. Five seconds into that, it logged that it was cut off from the other sites.
It stayed so for 3.5 minutes, and answered 135,761 writes with `saved alone`. All that time `west` saved its own writes in `south`, and got those of `south`.
It ended 55 s after `north` was healed: 3 s after `north` had mounted the backlog, and 0.2 s after the voters changed.

**Cause.** A confirmation counts only from a server that the site would ask if it were reverted whole: a [deputy](../deputies.md), or one whose name most voters hold.

1. After 10 s of the first cut, `south` dropped the servers of `west` from its deputies. After a minute their vote moved to another site. The trial's logs of that time were not kept, and in the simulator it goes to `north`, which then has three of five.
2. To name them again, `south` needs its old remote witness or most voters. Both lay in `north`, which was cut off in the same second.
3. After the heal, the voters of `north` held the new list only once they had mounted the 43M changes that came before it. That explains the last 55 s.

`west` had kept its deputies, as a site with no way out does, so it could count `south` at once.

**Wrong guesses.** We suspected [saving alone behind a backlog](../writes-during-a-heal.md), which was new. The simulator shows the same with no backlog at all. And the voters changed at the end because `north` was current again: that did not end the state.

**Why no rule ends it.** Take two histories, which both begin with a long cut of `west`.

| | Then | In the end |
|---|---|---|
| 1 | `west` returns as `north` leaves, and confirms writes of `south`. They swap again. | `south` is reverted, and reaches only `north`. |
| 2 | Nothing happens, but that `south` is switched off for as long. | The same. |

The gates of `south` meet the same disks in both, and `north` has heard the same silence. So either they wait for `west` in both, or the writes of the first history must not be called saved.

| Option | Finding |
|---|---|
| Keep an absent site's deputies, or its vote | Not built. Any revert of a whole site would then stay closed for as long as a third site is cut off or dead. That needs two faults where this needs a swap within seconds, and it stops sign-ins where this only marks answers. |
| Wait for the uncounted site, and still mark the answer | Not built. It needs a second relay of confirmations and a second timer of silence. It would save only the writes that are on the line as the site dies, since the others reach `west` already. |
| **Save alone, and say so** | Kept. In the simulator the vote is back in `west` within 2 s of a heal that leaves `north` in reach. |

**The checker.** `SavedInTwoSites` took any cut anywhere for every site's excuse. In a cluster of up to three sites, it now excuses no site that has stayed linked to its deputies.
It also counted 10 s for a link to return after a heal, which "as long again" doubled. It now goes by each server's first confirmation, and no write may be saved alone within 5 s of one. `BrokenSilenceRulesTest` has a mutant for the first rule and for the second.

**Tests.** In `DeputyHistoriesTest`, `aSiteWhoseOnlyWayOutIsALongAbsentSiteSaysThatItSavesAlone` forces the swap, and `aRevertedSiteDoesNotWaitForALongAbsentSite` holds what it buys.
