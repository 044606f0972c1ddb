# The simulator: replayed memory, aimed faults, and what it found

## Memory snapshots by replay

**Problem.** A memory snapshot can fall between a token read and the write that follows it, in the middle of one call.

- *Deep copy of the object graph* (not built). It cannot capture a call stack, needs reflection into records and JDK
  collections, and forbids lambdas in the core's state.
- *Replay of recorded inputs* (chosen). Each step keeps its events and what the host would answer. A snapshot is a list
  prefix and a count of token reads. The replay is silent up to that read and live after it. It costs memory: 320
  recording servers overran a 6 GB heap, so large clusters record one machine in 29.

## Random faults were not enough

The first nemesis drew faults at random. It passed 100,000 seeds with no safety failure, which proved little. To measure
the search itself, it was run against each of the broken rules. The table gives the first failing seed.

| Rule broken | Random faults only | With ambushes |
|---|---|---|
| A suspect asks every witness | none in 7,722 | 5 |
| Only the gate clears suspicion | none in 7,984 | 3 |
| A suspect asks the voters | none in 7,616 | 134 |
| A new list needs an old member or the voters | none in 7,902 | 278 |
| That a list does not count yet is stored | none in 8,040 | 1,183 |
| Seal, then read the token | 636 | 53 |
| Trim only with a majority | 2,270 | 136 |
| A first list needs the voters | none in 8,143 | none in 1,309 |
| A suspect rewrites its list | none in 5,553 | none in 1,408 |
| Each proposal is its own entry | none in 6,576 | none in 1,979 |

A heal came too soon after a loss, and a partition rarely hid exactly the servers that mattered. An ambush looks at who
holds the victim's newest change and cuts off just those. It found bug 6 below within its first 20,000 seeds. The last
rows still rest on scripted stories: random search should not be trusted for the voter-set rules.

One rule has no demonstration. "A claim keeps the set that it began with" seems to be redundant here: an answer is a
completed pull, so whoever learns of a settlement also gets every claim that the old majority showed. It is kept.

## Bugs found

None lost a saved write. Bug 9 gave a wrong answer, and 3 could have. Seeds are those of the commit before each fix.

| | Found by | What happened | Fix |
|---|---|---|---|
| 1 | seed 35, and about 1.6% of seeds | A gate that had some answers stopped pulling, so it never heard that the server it waited for was removed or replaced. Seed 1929 did the same while waiting for its list to count. | Ask and pull again every second. |
| 2 | seed 19182 | A dead server's last witness list arrived after the operator's declaration and voided it. | A declaration covers 1,000 further versions. |
| 3 | seed 23740 | Memory cloned after the host's address check but before the core's first token read re-identified under its original's address, and served as it. | The host reads the token before the check, and compares afterwards. |
| 4 | 3 of 3,000 seeds of 16 servers | With a very short retention, each re-seed's own claim was trimmed before others had pulled it, which forced the next re-seed, without end. Reading that code also showed that one peer's trim, as after a clock jump, forced a full copy while another peer had the changes. | A trim waits 2 s by the monotonic clock. A copy waits while another pull may still do. |
| 5 | the story of 200 reverts | Each pull named up to 1,024 recent runs: a revert cost 6 kB at first and 80 kB at the end, and steady traffic rose 29%. | Twice the number of servers, plus 16. Now 22 kB at the end (the hello's lineage, which is capped) and 7%. |
| 6 | 5 of 20,000 seeds | A voter helped one side of a partition to trim, was reverted with no token change, and helped the other side. Neither could ever re-seed from the other. | See below. |
| 7 | seeds 19606, 25485 and 14828, once the simulated operator was stricter | A claim waited for ever on voters that had been replaced and then died. | A ballot older than 2 s whose set is outdated starts afresh. |
| 8 | seeds 38360 and 70805 | As 6, but the reverted voter first voted a new set in, which trimmed without it. | See below. |
| 9 | seed 442923, the one failure of the first full million | Removing a dead voter from a set of two left a set of one. That voter changed its list on its own vote, was reverted, and opened without a write that it had shown. | A suspect with no other voter asks every server. |

**Bugs 6 and 8 were in the design**, which lets a plainly restarted voter vote at once.

- *Document it as outside the promises.* It takes an undetected revert during a partition longer than the retention, but
  the only way out discards one side's saved writes.
- *Treat every start of a voter as suspect.* A restart would then need all witnesses and a majority of other voters before
  serving, so three servers could not restart one while another is down.
- *Serve at once, but vote on trims and voter sets only after getting a suspect's answers* (chosen). Only trims and
  healing wait. The first attempt covered trims alone; the long search then found 8 at about one seed in 30,000.

Pools still take unvouched votes, because adds must go on. A repeat also needs the same pool of 999,000 drawn twice.

**Bug 7 was hidden by the test.** The simulated operator stepped in whenever the dead were half of any voter set that had
ever existed, and every cluster's first set has two members. A lenient operator makes a liveness checker blind.

**A "false alarm" was a real bug.** "A plain restart keeps its invocation ID" failed three times when a clone kept a
witness list that its original lost in a power cut. Each time the checker's excuse was widened, and nobody asked what
happens if the server does not meet the clone. [It opens with older data](lost-witness-list.md). A million seeds did not
find that; reading the excuse did.

## Traffic of an identity reset

One reset among 320 servers cost 8.1 MB beyond idle traffic. Any change moves every server's journal position, and each
link then carries all 320 new positions both ways. Not echoing a position to the peer that sent it gave 5.7 MB.

## The search of a million seeds, before the lists of members

This search was of an earlier commit, whose checkers excused more. Seeds 1 to 1,000,000 took about five minutes on 25 eight-core machines. No seed lost a promised write. Four failed:

| Seeds | What happens |
|---|---|
| 339666, 991820 | A reverted site that had a majority of voters opens without its last writes. This is a [known limit](../docs/guarantees.md#if-a-majority-of-voters-is-lost). |
| 521565 | A server with a mended journal stays closed, and [needs an operator](../docs/outages.md#voters-are-down). |
| 744915 | A stale read in a site of two. It is fixed, and the search has not been repeated since. |

| | |
|---|---|
| Servers | 3 to 40 |
| Simulated time | 2,667 hours |
| Changes | 115 million |
| Reverts and restores | 2.7 million |
| Clones | 506,000 |
| Deaths | 204,000 |
| Re-seeds and sweeps | 405,000 |
| Heals in bulk | 131,000 |
| Seeds with overlapping losses | 458,131 |
| Seeds that stayed stuck after losing a majority of voters, which now counts as a failure | 2, such as seed 124057 |

In 0.5.0 about one seed in 10,000 fails, for a reason that the [journal](narrower-excuses.md#what-still-fails) lists.

## Later: a search during the work on 0.6.0

At commit `c4ef0f0d`, `./ratchet simulate --seed 3000001 --seeds 20000` took three minutes on 24 threads, and played 81 simulated hours with 3.3M changes.
No seed lost a saved write. Five failed: three with a stale read, one with two owners, and one with a write that was saved alone without need.
The stale reads had [one cause](bugs/old-grant-answers-a-new-ask.md), which was fixed. The other two were still open when this was written, so the search of a million seeds did not pass then.

Random search is not proof: it rarely reaches the rules for voter
sets, and it missed one real bug that needed four faults in order. Scripted histories cover those.

### What a seed drew, and what was excused

A seed draws 3 to 7 servers (one seed in 500 draws up to 40) in 1 to 3 sites, their delays, and tuning small enough that
trims, re-seeds, voter changes and equal draws of an ID pool happen within seconds. It founds the cluster and plays one
to three rounds. A round is either a random series of faults or an ambush: one server writes while cut off with a few
others, and is lost just as the holders of its newest changes go out of reach. With several sites, a round may instead lose a whole site at one instant. Every round ends with a heal.
About three seeds in ten add a last round with a lasting fault: a slow WAN, a WAN that fails in part, or clones that are away until they expire. One in six then keeps a site's list changing, under constant reads. Every seed draws its own `Timing`.

`Envelope` excuses only what the [guarantees](../docs/guarantees.md#faults) do. After overlapping losses a write may be gone only if every server that had synced it was lost,
a session's token only if the server that gave it was, and an ID may repeat only if lost voters held the claim of its pool. No split excuses a stale read:
only a hidden pause, a revert under the same token of a server of that site which held the change or a new list of members, the loss of both copies, or an operator's order does. No loss excuses a cluster that stays stuck. The simulated operator removes dead
servers only where they say that one is needed, and never for want of a quorum while a rescue group lives whose voters can have forgotten nothing. A restart may change its invocation ID only if the server has no token
source, was removed, was silently reverted or met overlapping losses, or if a clone or a revert left one of its own
records elsewhere. Only scripted histories restore the whole directory, remove a live server, or replay two servers at once. A founder with no token source gets no faults before the first join.
