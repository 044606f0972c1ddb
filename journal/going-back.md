# One rule for every way of going back

## The problem

A revert of one server loses nothing, because the others remember. When all go back, whatever the cluster had learned since is gone, and each way back had its own code and its own gaps.
Testers found four in 0.8.0. After a `reopen`, two live entries had one `objectSid`, a forgotten read-only server went on signing people in, and a sound server was shut out with its writes. A whole restore made a rotated secret work again.

## The rule

**A cluster has gone back whenever it opens without hearing a disk that may be whole.** It then begins a history with a name of its own, and skips the numbers that the lost one may have used.
A whole restore does that in its `Epoch` record, and a gate in `Reopening`. Both get the pools from `LostPools`. Whether an operator must agree first is a separate question, and has not changed.

| What the cluster remembers | Revert of all, and `reopen` | A backup on every server | Whole restore | `fork` | Test |
|---|---|---|---|---|---|
| Numbers | Skipped | Skipped | Skipped | Skipped | `GoingBackTest` |
| The history's name | A mark | A mark | An epoch | An epoch, and a new cluster | `GoingBackTest` |
| A later disk that is whole | Merges | Merges | Stays closed | Refused | `GoingBackTest`, `RestoreHistoriesTest` |
| A later disk that went back | Stays closed | Stays closed | Stays closed | Refused | `ReopenHistoriesTest` |
| Earlier removals | Stand | Stand | Stand | End | `GoingBackTest`, `BackupTest` |
| Later removals | Lost, but the new secret keeps the server out, and [later removals pass it over](bugs/removed-server-gets-the-secret-after-a-reopen.md). | The same | The same | End | |
| Secrets that had ended | Servers stay closed | The same | The command refuses | New secret | `BackupTest`, `EndedSecretsTest` |
| Later enrolments | Erased | Erased | Erased | Turned away | `SitesTest`, `LastWelcomeTest`, `OtherClustersTest` |
| Voters | The disks' own | The same | Founded again | The same | `AllRevertedHistoriesTest` |
| The change log | Begins again | Begins again | Begins again | Begins again | `ChangeLogTest` |

A revert of all that no token shows is no way back that the servers can see. Only [the archive](archive-as-witness.md) can tell it from a power cut.

## In the simulator

One seed in ten now ends with `WaysBack`. Its first 60 seeds failed six times. Two were repeated numbers, since a seed's pools all fit in one window, and its hosts kept no note of them.
At first the episode excused every repeated number, which a second reader found too wide. Now the hosts note the pools before they go back, and going back excuses no number.
In the other four a later server never merged. We traced two: it had dropped Tuesday's layers, and the reopened servers their own, so neither could supply the other.
The reopened servers cannot hold their trims for a server that they have never heard of, or have removed. The fix would be to merge two whole stores, which was not built. It is a [known issue](../docs/known-issues.md), and the episode empties the later disks in seeds that trim.

## Numbers

| Option | Finding |
|---|---|
| Always write the host's note, and skip only that | A snapshot of a whole machine takes the note back too, and nothing shows that it has. |
| Write the margin as a `Claim` | Claims count against the allowance for standing reserves, so two reopens would end those for years. It takes 100 KB for each server that opens, and cannot move the window. Kept for a cluster that still has format 6. |
| Derive the window from the reopening's mark | A cluster that was reopened under 0.8.0 would move its window at the upgrade, and its older backups would skip the wrong pools. |
| Tie the window to the time, so that two restores of one backup cannot meet | Two restores ten minutes apart would each need 16M numbers of their own. |
| Refuse a restore without a note | It is refused just when every host is lost. |
| **A `Skip` record: ranges of pools, and a window start that only rises** | Chosen. Records that are written at once converge on the highest start. |

Each server that gets the order writes a mark. If each also skipped a margin beyond the last one's, 320 servers could use up every number. So a server leaves the margin out if a skip was made while it waited.

The margin was 24,576 pools beyond the window at any age, which weekly reverts of 320 servers use in five months. It now grows by twice that rate. The age is that of the newest server entry, since the journal's last batch may be from a start at the gate.

**The cost.** A `reopen` now takes 3.3% of the ordinary pools, also after a `chown`. Thirty of them push numbers past 2^31. A host that changes every token at each start could run one every day, so the margin stops when a quarter of all pools is left.

**What no rule can do.** Two returns to one snapshot, with nothing kept outside it, begin from the same bytes. Only chance can part them, and their windows overlap in 2% of cases.

## The history's name

Rounds were counted, so two reopens of one snapshot were both round 1, and the archive took one history for the other. A round is now the time. That changes no stored or sent field.

A read-only server repeats the epochs of its last welcome, and never reads them. So the source lists the rounds among them, and read-only servers of 0.8.0 erase themselves too. Comparing only the last round would fail after two returns with a clock that went back as well.

## Secrets

The ledger had only the secrets' numbers. After rotations on both sides of a partition, an operator may keep the lower number, and a rule by numbers would then close every server at its next start.
So each rotation's signed notice is now a mark, which proves that this very key has ended. A backup without notices goes by the numbers, and only in `restore --whole`.
A server cannot refuse to start instead, because it may be about to get the new secret from a peer.
