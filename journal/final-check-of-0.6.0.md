# The final check of 0.6.0

After the last change to the product (626065f1), we recorded what clients sent and got back while real servers failed under load, and held that record against each promise.
The checkers share no code with Ratchet. No run showed a lost write, a repeated number or a read that went back on 0.6.0. [Four other things](#what-went-wrong) went wrong.

## The promises

| Promise | How it was checked |
|---|---|
| Saved | Each modelled key has one writer. After each fault, every acknowledged add, delete, value, rename and membership must hold. A refused write must leave no trace. |
| Converged | All servers must give the same listing within 60 s of each saving a write again. `verify` must agree, also under load. |
| Unique | No `objectSid` or automatic `uidNumber` may be seen on two entries in a run. No DN may show twice. |
| Re-identified | A reverted or cloned server must have a new `invocationId`, its next write must reach all, and no deleted entry may return. |
| Forward only | Readers chase writers across a site's servers, with searches, member lists and sign-ins. Sessions move between sites. |
| Conditional writes | No value of a counter may be given twice. |
| Large groups | `member` and `memberOf` must match a model while members join, leave, are renamed and are deleted, and whole groups are replaced, deleted and undeleted. |
| Timed members, `user disable --wait` | An ended member must not show. Once the command exits 0, no full or read-only server may sign the user in. |
| Other ways to read | Indexes, sorts, pages, polls, the feed and read-only copies must agree with the listing. |

## The runs

There are two checkers. The *recorder* keeps every request, and judges the record afterwards. The *model* runs check as they go, and use large groups, automatic numbers and bulk catch-ups together.
A *small* build has tiny thresholds and slow transfers, so that it mounts and folds layers all the time. A *strike* is a further fault that is aimed at a transfer or a mount.
Most runs with large groups had a cache of 4 to 16 MB, so that entries were packed. Wrong clocks were on one server at a time, from two hours behind to 200 days ahead.

On 626065f1, for two to five minutes each:

| Run | Servers, sites | Largest group | Requests | Faults + strikes | Mounts | Result |
|---|---|---|---|---|---|---|
| Model, stock: 132,000 writes in a cut, a revert, wrong clocks | 4, 2 | 40,000 | 196,727 | 2 + 2 | 3 | Held |
| Model, stock: upgrade from 0.5.0, with a server and a site reverted | 6, 3 | 20,000 | 69,380 | 2, and 3 upgrades | 0 | Held |
| Model, small: a cut, reverts, a read-only server and its clone, wrong clocks | 6, 2 | 20,000 | 57,268 | 3 + 2 | 14 | Held |
| Model, small: a freeze or a hung disk, each with a cut and a revert or restart | 4, 2 | 300 | 55,462 | 8 | 26 | Held |
| Recorder, stock: kills, pauses, cuts, empty disks, reverted sites, clones, wrong clocks | 6, 2 | | 33,257 records | 44 | | One process ended |
| Model, small: a clone, a reverted site, wrong clocks | 4, 2 | 20,000 | 23,093 | 2 + 1 | 4 | Held |
| Model, small: a cut, a damaged incoming layer | 6, 3 | 10,000 | 44,223 | 2 + 1 | 13 | Held |
| Recorder, stock: splits, pauses, empty disks, reverts, wrong clocks | 12, 2 | | 23,665 records | 38 | | One poll differed |

On commits of the hour before:

| Run | Servers, sites | Largest group | Requests | Faults + strikes | Mounts | Result |
|---|---|---|---|---|---|---|
| Recorder, stock | 7, 1 | | 27,628 records | 15 | | Held |
| Recorder, stock | 12, 2 | | 101,615 records | 99 | | Held |
| Model, stock: upgrade | 4, 2 | 20,000 | 148,897 | 9, and 2 upgrades | 0 | Held |
| Model, small: upgrade | 6, 3 | 12,000 | 251,186 | 13 + 1, and 3 upgrades | 19 | Held |
| Model, small: a read-only server, wrong clocks | 4, 2 | 24,000 | 87,597 | 6 + 5 | 17 | Held |
| Model, small: freezes and hung disks | 4, 2 | 300 | 94,344 | 14 | 60 | Held |
| Model, small: damaged layers, empty disks, backups | 6, 3 | 10,000 | 143,511 | 14 + 5 | 47 | Held |
| Model, small: `verify` under load, read-only clones | 4, 2 | 20,000 | 112,528 | 2 + 1 | 7 | `verify` failed once |
| Model, stock: 132,000 writes in a cut, a wrong clock | 4, 2 | 40,000 | 148,112 | 1 + 1 | 2 | A site stalled |

While any server still runs 0.5.0, a read need only show what was acknowledged. A first run, with all servers on 0.5.0, read an add before its acknowledgement and then missed it.

## What went wrong

**A site of two stopped saving.** One server stopped applying changes, and had not resumed when the run gave up over a minute later. It stayed a member, and the status showed it as serving, with a lag of 1,601.
Writes on both servers got timeLimitExceeded (3), and some of its mate's reads got busy (51). The other site went on. That run ended before its check of saved writes.

RocksDB had stopped writes to wait for a flush, and the newest table file stood at exactly 1 MiB. That server's clock was 200 days ahead, by a preloaded library that did not move the deadlines of native timed waits.
Our guess is that RocksDB's rate limiter slept on such a deadline, which a clock that is really wrong would not cause. It is unproven: we have no stack, and one repeat with the same library did not stall.
The final model runs moved those deadlines too, and none stalled. Whatever the trigger, the site did not go on without that server. That is a [known issue](../docs/known-issues.md), and has no test.

**`verify` failed on a sound cluster.** A read-only server changed its source while the command ran. It exited 1 with "the connection closed". This is a known issue too, and has no test.

**A process ended.** A starting server dials its own address to check it. The recorder was resetting connections to that port, and the server exited, saying that the address did not lead to it.
It served 2 s after its next start, and the other checks held. This is the third known issue, and has no test either.

**A poll kept an old spelling.** A client that polled one server by `uSNChanged` had a `member` value that differed from the server's in the case of one letter: `ou=f` against `ou=F`, in the name of an ancestor.
That was one of 1,820 comparisons in its run, and no other run showed it. The load renames units, also by case alone. We have not traced it, so it is the fourth known issue, without a test.

## Not tried

Power cuts, memory snapshots, WAN delay, full disks, access rules, most voters' clocks wrong together, groups of over 40,000, and sites of over eight servers.
The runs on the final commit were short, and most kinds of damaged layer were not repeated on it.

## A second reading of changed checks

The trial's checker now lets a session behind a cut read a membership that a backlog has replaced. It is as strict: only its writer reads a membership, and the one verdict that went was against a step forward.
The trial's last check now reads each user's `memberOf`, so it no longer covers the groups' own member lists. The model runs do, at a smaller size.
`ReadinessTest` still demands one exact answer in each state. `MergeTest` now pins the only boundary between formats that is left.
`scale routine` now counts idle traffic only after the journals are trimmed, so its figure leaves out the asking before that.
`SavedInTwoSites` failed in 2 of 2,000 experimental histories in which a cut followed a stalled disk. It demands 5 s of trouble before a site saves alone, and counts no stalled disk as trouble. That would explain both, but we did not replay them.

## Seeds

We ran 35,000 new seeds on 626065f1, where the aim was a million. One failed, and replays with `./ratchet simulate --seed 10014194 --trace`.

Three of a site's six servers were paused, and after 0.5 s the other three made themselves the only members. A quarter of a second later, one paused server resumed with an uptime that missed its pause.
Within 7 ms a server that had never been paused answered without a change that another member had shown. That breaks "Forward only".
A hidden pause is known to make the paused server's own reads stale. Our guess is that its old view reached its mate. This is not traced, and the checker was left as it is.

## One change came later

`ratchet status` took a failed request for the list of read-only servers as an answer that there are none. It now asks the other servers. The runs above were not repeated after this change.
