# Holders that lag

**Status:** partly replaced by [Leases and WAN links on noisy hosts](leases-and-links-on-noisy-hosts.md).

## The problem

A dead server was handled well, because everything that it held ended with its silence. A half-alive server goes on pulsing, and so kept what it held. A model showed five faults on real 0.7.0 servers:

| Sick server | What the sound ones did |
|---|---|
| Clones whose disks hang in a fetch | Signed in a deleted user 100 s after a heal, and passed `/ready`. |
| The same | Stayed closed after a revert. |
| New servers whose disks hang in a copy | Never sent a backlog over the WAN. |
| An owner with a tenth of a core | Answered busy to every add under a unique rule, after 15 s. |
| The end of a WAN link, cut from its mates | Made each write wait for 2.4 to 3 s. |

On separate machines, two starved witnesses also seem to have made a healthy server's reads 50 times slower.

## The rule

**A server that falls far behind its peers for three seconds in a row *lags*, and says so to all of them. Nobody gives it anything to hold, and nobody waits for what it holds.**
Far is a factor of four. `Lag` has that rule, `Fitness` gives the word, and the others ask `Peer.lags`. A fetch of layers asks `Peer.holdsUpFiles`, for which [late turns alone are not enough](bugs/a-busy-relay-makes-a-heal-fetch-twice.md).

The server judges itself, because only it can tell its own slowness from that of a server it waits for. Everyone behind a slow link in a chain is as slow, and nobody has a change before a slow root does.

| What is measured | Far behind means |
|---|---|
| Turns that begin late (`TurnPace`) | Over 5% of the time and four times the peers' median, or it runs for under a quarter as long as they do. A site of one or two also compares with other sites, but four times their median counts only if it is four times the mate's loss too. |
| Echoes that are overdue from all of three peers (`Echoes`) | The same. One lossy peer delays only its own echo, so its mates do not blame themselves. |
| A transfer of files (`FetchPace`) | Under 16 MB/s, while it mostly waits for its own disk or processor, or loses packets. If it serves, the processor counts only while it lags. |
| Supplying layers (`SupplyPace`) | Under 4 MB/s, while it mostly waits for its own disk. The bar is lower, since the next source may lie beyond a WAN. |

A transfer has no peer to compare with, so it is held to a quarter of what a sound disk takes. That is safe where all disks are slow: a chain exists to spare the source's link, and a borrower that waits for its own disk is not using that link.
A borrower on a slow line waits for the network, and so keeps its place.

A wrong verdict costs bandwidth or a change of roles. No promise rests on it, so it has no safety rule.

## Everything that a server can hold

| What | Who waits | It ends when the holder |
|---|---|---|
| Loan of layers (`LayerSupply`) | Its site's other borrowers | Holds up files. It goes on fetching, beside the next. After 30 s without a byte it gives the files back too. |
| Place in a chain, and a site's one fetch over the WAN (`SiteFetches`) | Those behind it | Holds up files. |
| Slot for a copy (`Streams`) | Copies and bulk pulls | Lags. A server at its gate never keeps out one that serves. |
| The same slot's hold on trims (`Trimmer`) | The source's disk | Has stored nothing for 30 s. A slow copy needs the journal to the end. |
| Slot for a bulk pull (`Streams`) | The same | Takes under one window in 2 s. The source sees that itself. |
| Being the source of layers or a replay (`Sources`) | Its borrower | Holds up files, lags in a replay, offers or sends nothing for 10 s, or owes a stream for 2 s while it talks. It then comes last for this catch-up. |
| Being the source of a copy (`SeedFetch`) | A new server | Sends nothing for 30 s, as before. One that lags is chosen last. |
| Mount barrier (`MountBarrier`) | Its site | Has kept a ready mate waiting for one grace if it lags, or else for four, or has been left behind. It then pulses as a full disk does, and leaves the members. |
| Parent, root, a site's WAN link (`ParentChoice`) | Its subtree | Lags, has a slow disk, or is silent for 100 ms. |
| Far end of another site's WAN link | Its mates | The same, or hears under half of its members for 70 ms. |
| Gatherer (`Gathering`) | Its site | Lags, has a slow disk, or is silent for 60 ms. A mate that lags no longer counts in who hears most. |
| Read lease (`Latecomers`) | Its site's writes | Is late or straggles. One that lags [is found sooner](leases-and-links-on-noisy-hosts.md#leases). |
| Witness (`WitnessChoice`) | One server's reads and writes | Has been named late for 3 s. It is passed over for 30 s. A slow mate still comes before a server beyond the WAN. |
| A place in the owner's wave (`ClusterCatchUp`) | Conditional writes everywhere | Is quiet. [Lagging is not enough](bugs/conditional-writes-wait-for-a-lossy-leaf.md). |
| Remote witness, deputy, detour | A site's writes | They follow the tree's links and the members. |
| Owner (`Owner`, `OwnerSearch`) | Conditional writes everywhere | Lags or has a slow disk, while some voter is fit. It resigns, and the others also stop asking it. |
| Member (`MemberChoice`) | Its site | Is silent or has a slow disk, as before. One that lags is not added, and lets a mate act first when the two lose touch. |
| Voter, pool keeper | Ballots and claims | Unchanged. A majority goes on without it, and one that does not serve for a minute is replaced. |
| First voter, first member, a site's leader | Changes of lists | Unchanged. They go to the next when it does not serve. A starved one only makes them later. |
| A read-only server's seed (`Seeds`) | Other read-only servers | Unchanged: it has read nothing for 30 s. |
| Turns at a source's redacted journal, and its `Allowance` | The same | Unchanged. A turn never spans a wait for the follower. |
| The claim of `ratchet maintain` | Another such command | Unchanged: it is not renewed for 30 s. |

## Options

| Option | Finding |
|---|---|
| Give the loan back before the last sync | It mends the three reported hangs, and no disk that hangs earlier or is merely slow. Not built. |
| The source counts the bytes that it sends | It cannot tell a slow borrower from a slow line, or from its own slow upstream. Not built. |
| Lend in turns of a few seconds | A sound chain of thirty clones would break up again and again. Not built. |
| Let a second borrower race the first | It is the only true comparison, but halves a sound transfer's rate for each trial. Not built. |
| Turn a stalled bulk pull away after 5 s, as 0.7.0 did | It asked again 200 ms later, and got a fresh 5 s. Deleted. |
| Let the mates of a lost WAN end take a detour at once | They first need 450 ms to call it silent. The end itself knows within 130. |
| Have all children pulse every 30 ms | It doubles an idle fleet's pulses. Echoes cost that only at the ends of WAN links. |
| Time links with `Ask`, which format 5 has | Each question hurries its link's stream, and so would upset a busy site's rounds. `Echo` is new in format 6, and until then nobody notices loss. |

## What it gains

Real servers on eight cores that other work kept overloaded. One run each.

| Fault | 0.7.0 | With the rule |
|---|---|---|
| A revert beside three hung clones | Closed after 60 s | Serves after 4 s |
| A heal beside three hung clones, and beside four hung new servers | Did not end | 1 s, and 2 s |
| Adds from 15 s after the owner was starved | All 25 busy | All 1,093 saved, with a median of 201 ms. With a starved mate instead it is 244. |
| The mates' slowest write as the WAN's end is cut from them | 2.4 and 3.0 s | 0.13 to 0.29 s in eight cuts. If it is cut from all servers, 0.20 to 0.26. |

Beside a source that took 1.5 s for each read of a layer, a heal of 29 MB had not ended after 70 s until sources judged their own reads. It then took 4 s.

Before the fix for a second cut, one first cut took 1.4 s on a machine with a load of 150. We did not find out why.

## What we got wrong first

- **Witnesses were replaced as soon as they lagged.** In a site of 23 that was short of processors, the new lists came just as the gatherer moved, and write p99 was 219 ms. With 3 s between them it is 191.
- **Taking a lossy server's roles was not enough.** Each mate lost and regained it at its own moments, so "the member that hears the most" kept changing. The others' write p99 was 104 to 144 ms. It is now under 3 in most seconds, and 50 to 95 in about one of four, for a reason that we did not trace.
- **In a site of two, the lossy server voted the sound one out,** again and again, since it was the first member.
- **A hung root stopped its site even after the others had mounted without it.** It still had the WAN link, so nothing that they mounted was confirmed.
- **The end of a WAN link stopped watching after its first cut.** It had taken a detour over that same link, and so counted as its child. One of five cuts on real servers still took 2.2 s, and a second cut in the simulator always did.
- **A server whose witnesses were cut off went back to them every 250 ms,** until they were out of reach. 0.7.0's code does that too.
- **Only the taker of a transfer judged itself.** A source that read slowly was kept, and so was a relay that neither passed its files on nor got ready. See [the bug](bugs/a-source-that-read-slowly-was-kept.md).
- **Both servers of an evenly busy site of two lagged,** because idle sites set the median. Their links and the owner's role then moved, which cost a write a second.
- **Every conditional write still waited for a lossy leaf of the tree.** In the simulator it took 563 and 596 ms instead of 213. Our fix took 241 and 306, but [was unsafe](bugs/conditional-writes-wait-for-a-lossy-leaf.md), and is taken back.

## What is left

- On noisy hosts with few cores, [a quarter of a fleet lagged at any moment](a-quarter-not-ready.md), and WAN links kept moving.
- Clones that are all short of processor time [find that they lag](bugs/starved-clones-break-their-chain.md), and open later than on 0.7.0.
- A new server keeps a source whose disk reads slowly.
- A server that hangs while it readies layers cannot be told from a slow one. If the site has no quorum without it, the heal waits for 40 s.
- Sick borrowers are found one after another if each had been waiting for the last, at 3 s each. Beside 25 such clones, a simulated heal took up to 7 s and a revert up to 24.
- A server is not found to lag by its turns or links in its first 15 s, and a site's only server not by its links.
- A read-only server keeps a source that lags.
- A server that gets under 100 changes a second, and is not the owner, is not timed. Its lost packets then slow the others for as long as they last.
- In a site of two, a lossy server [can still vote the sound one out](bugs/a-lossy-server-votes-its-only-mate-out.md).
- In a site of two, every write still needs a starved mate.
