# The final check of 0.8.0

A model that had written none of the code listed the promises, recorded clients on commit `28bb17a7` while real servers failed, and held the record against each promise.
No acknowledged write was lost, no ID was repeated, and all servers converged. One promise was broken: [the change log kept a name that it had told early](bugs/change-log-keeps-a-name-that-it-told-early.md). That is fixed.

## What was played

Each server had an ext4 file system of its own, which a power cut shut down with no flush. An archive ran throughout, and a quarter to two fifths of the connections used StartTLS.

| Run | Requests | Faults |
|---|---|---|
| Two sites of three, and a read-only server | 12,243 | 3 power cuts (one of all servers), 4 cuts, 2 reverts, a site's revert, a clone, 2 hung disks, a starved server, a freeze, a kill of the archive |
| Two sites of three | 140,353 | A cut with a backlog of 110,000 changes that crossed as layers, with a kill in the heal; a server that fell far behind; a revert |
| Three sites, 5 ms apart, that upgraded fast hashes | 3,158 | A crash of all, a kill, 2 cuts, a revert, a revert that nothing detects, a hung disk, a starved server |

Each run ended in the same way. Up to six moments from within its faults were exported from the archive. Then every disk went back under its token, and the directory was restored from the archive, once to such a moment.

## The promises

A count is of single judgements, such as one value in one answer. The checks were shown 27 kinds of forged record, and caught each.

| Promise | Judged | Broken |
|---|---|---|
| Saved: a write survives, a refused one never shows, and none shows in part | 19,448 | 0 |
| Converged, in 30 s at worst | 229,511 | 0 |
| Unique | 1,697 | 0 |
| Re-identified | 5,155 | 0 |
| Forward only, in a site, a session and a connection | 42,068 | 0 |
| Counters, swaps and unique values are exact | 363 | 0 |
| Plain and conditional writes of one number fit one order, and each site reads in it | 33,082 | 0 |
| Searches, feeds and polls are exact | 216,592 | 0 |
| A one-time code works once, and guesses lock | 104 | 0 |
| The history and the audit log have each write | 269 | 0 |
| A password in clear text is stored as Argon2id. Another 105 sign-ins count under the first and fifth rows. | 52 | 0 |
| An undo that exits 0 leaves what the others wrote, and nothing of the job. Five of seven exited 0. | 339 | 0 |
| A disabled operator's ticket and password are refused | 36 | 0 |
| A sound operator is let in, but not beyond the role | 56 | 0 |
| Each audited read and each refused command has a line | 842 | 0 |
| A moment from the archive has the writes before it and none after, within 10 ms | 15,073 | 0 |
| After a restore of every disk, the archive keeps all ports closed | 1,203 | 0 |
| A restore from the archive has every entry, and repeats no ID | 45,955 | 0 |
| A number of the change log means one change on every server, with no gaps | 178,971 | 0 |
| The log's records give an exact copy | 58,098 | **3** |
| A number stops working after a restore, and only then | 1,783 | 0 |

None of those runs happened to ask a just-reverted server about an operator. So a fourth kept such a server closed twice, with one mate in reach. It refused all 18 tries of disabled operators, and broke no other promise.

## Reports that were no bugs

- In a cut, a code worked on both sides once, and two lockouts were miscounted. [Limits](../docs/limits.md#security) has both.
- The check that a cut-off site goes on saving reported 17 refusals. Thirteen were busy (51) for a session that had been in the other site, which the guarantees promise, so the check was wrong. Four were unavailable (52) from a server that the overloaded host had frozen.
- One restored server had three entries too many. The model had added them by hand during the comparison.

## The check again, on commit 5a5b7d77

The same three runs were played again after the day's fixes, side by side on twelve cores: 157,999 requests and 29 faults. Every row of the table held, with the change log's copy, and all 27 forgeries were caught. The slowest convergence took 16 s.
Three small changes of the protocol came after that: [a mount's order](bugs/a-mount-takes-control-records-out-of-order.md), [a doubt under two owners](bugs/write-under-two-owners-notices-is-read-too-early.md) and [a heal's chain](bugs/a-busy-relay-makes-a-heal-fetch-twice.md). A tester tried the last on real servers, and the other two have only the simulator's checks and CI.

A second model found four of the recorder's excuses wider than the manual: busy for any session, any partition within 5 s, a new invocation ID after any power cut, and a refusal by any frozen server.
This run listed 18 excused reports. Fourteen were refusals by a frozen server during a partition, which is a known issue. Four were counts of wrong passwords in a partition. We read two of those: in one the guesses fell on both sides, and in the other the new password had been set on the far side.

## Seeds

The aim was 100,000 fresh seeds of each kind with no failure. **It is missed.** A seed costs about 0.6 s of a core, so each search needs 17 core-hours, and they had only what the other checks left idle.

| Commit | Kind | Seeds | Failed | What they found |
|---|---|---|---|---|
| 28bb17a7 | Faults | 10,000 | 2 | [A wait for a newcomer](bugs/a-site-of-two-waits-for-a-newcomers-fetch.md), which is fixed, and [a wait for a hung mate](bugs/a-site-of-two-waits-for-a-mate-that-hangs-over-its-layers.md) |
| 28bb17a7 | Races | Under 8,000 | 3 | [A needless `saved alone`](bugs/a-write-that-had-crossed-said-saved-alone.md), which is fixed, and twice [a site that saved alone a little early](bugs/a-moving-link-shortens-the-five-seconds.md) |
| 1a96fcac | Faults | 15,000 | 3 | [A mount's order](bugs/a-mount-takes-control-records-out-of-order.md), which is fixed. Twice a server of a site of two saved no write beside a sick one. We traced one of those, to the hung mate. |
| 1a96fcac | Races | 20,000 | 19 | [A wrong read](bugs/write-under-two-owners-notices-is-read-too-early.md), which is fixed, and three [unclear answers](bugs/unclear-answers-in-a-race-without-a-fault.md). In 15 a site showed a write too early, and the four that we traced had a moving link. |
| The release's code | Faults | 5,000 | 1 | A damaged server that every copy lacks changes for, which is a [known issue](../docs/known-issues.md). That is seed 450003033, and it fails on 5a5b7d77 too. |
| The release's code | Races | 5,000 | 3 | A site showed a write too early, in seeds 460003624, 460004074 and 460004296. We did not trace them. |

Before this check the races had been played for only 1,200 seeds. Two faults of safety each took over 10,000 seeds to show, so a longer search would probably find more.

## The long tier

It was not run whole. Its scripts for the known issues all failed as expected, and its tests of real exports and of other servers passed, after [one was mended](bugs/test-of-389-ds-fails-where-it-is-installed.md).
Its million seeds, its hour of the model, its simulated writes and the whole audit were not run. The store's model passed 37 of 201 tests, and was then stopped.

## What stays

[The audit](../docs/audit.md) has two more faults: `change-log` and `disabled-operator`.

## Not checked

- **Rates and waits.** Up to seven servers and all clients shared four cores of an overloaded machine. Only the 60 s to converge and the 10 s for a read were judged. The small counts above come from that.
- **The order of a plain write and a later conditional one near a partition,** where the guarantees allow either. That excused 4,577 pairs.
- **Audit lines in a power cut or a revert,** since the log lay on another disk.
- Read rules, also in the change log. Undoing an undo, `recover`, an encrypted archive, and one that acts as a person. `remove`, `reopen` and the secret's rotation.
- Upgrades, wrong clocks, memory snapshots, damage, full disks, SASL, the help desk's page, and scale.
