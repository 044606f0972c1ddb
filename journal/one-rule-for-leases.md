# One rule for leases

**Status:** replaced by [A site's members, their leases, and one vector for each round](site-members-and-rounds.md).

[Read leases](read-leases.md) had grown a special case for each failing seed, and tests then found four more stale answers with pauses and restarts alone.
All had one shape: a server had concluded something about another, and the conclusion outlived its grounds.

## The rule

A reader R must show every write that a mate W acknowledged before the request came. It knows that in one of three ways.

1. **W's own lease.** W names its last acknowledged write, and acknowledges no other that R lacks until the lease has run out.
2. **Stand-ins.** W acknowledges only what half of the site shows. R holds leases from more than half, counting itself, which name the writes of W that their grantors
   have shown. The two sets meet. A grantor reports how long such a lease still runs together with each write that it shows, and W waits that out.
3. **A declared split.** W has been silent for 400 ms of R's running time, or a fresh dial has failed. R pulls from all that it reaches among the voters, the remote witnesses
   and the doubted mates, shows that, and goes on. Only here can an answer be stale, and only if W is running out of R's reach.

The rest follows from asking what each way relies on.

| It relies on | So |
|---|---|
| A run remembering what it saved and showed | A restart is a doubt. The new run has no vote until way 2 or 3 has accounted for the old one. |
| Both sides counting the same site | A server leaves the count only once it is apart and accounted for. One that returns has no vote until a round of leases has held without it. A server that is at its gate, full or slow counts for neither side. One that only a third server hears [counts for both](bugs/stale-with-one-cut-path-and-a-short-pause.md). |
| R having been there to be counted | After a pause of 300 ms, W may have counted R out, and R's fellow sleepers too. So way 2 is closed to R until W has answered. |
| R hearing W come back | After it opens or thaws, W waits up to 500 ms for one other server to show its write. A reader with a shorter pause reads its links in that time. |
| A closed link not being a death | W waits out the lease unless its next dial fails. That dial is made at once. |
| Half of the site keeping up | After 500 ms a write goes on anyway. A stand-in that holds the write, and has heard W since, then names it though it does not show it yet. |

`Lease` is way 1. `Grantor` is what R knows of one mate, `Excuses` counts, and `SiteCatchUp` is way 3. `Readers` is W's side. `HeadCounts` tells the others whom a server counts.

## Options

| Option | Finding |
|---|---|
| A new run's grants name all that it held when it opened | Not built. A server that restarts during a heal takes the backlog at its gate, and every reader of its site would then wait for that backlog. |
| A majority of the roster, whoever is down | Not built. It is easier to argue, but with thirty discarded clones on the roster each freeze would cost writes 500 ms, where 125 are promised. |
| Always finishing the catch-up | Not built. The small side of a split often has no witness, and could not answer at all. So a reader with no sign of being behind gives up after 500 ms. The signs are a pause, a grant that was not met, and a marked write that is not shown. |
| Standing in for the other side throughout a heal | Built, and it lost: a mate that was one change ahead held up reads, and the history of a heal failed. The stand-ins now end once a fresh round has shown that they lack the backlog too. After a cut of one path that never happens, so such a heal is no longer stale. |
| Waiting 1.2 s for a mate whose other messages arrive | Built, and it lost. With a one-way cut a request spent 1.7 of its 2 s, and a write got no outcome within the 6 s that a history allows. |
| Listening for 400 ms after each short pause | Built, and deleted. No history failed without it: a write needs leases itself, and one in flight waits the 500 ms above. |

One wrong guess: stand-ins first named any overdue write. In seeds 617 and 844 its writer was lost before anybody held it, and readers waited for it for ever.

## The checker

It used to excuse a stale answer for 3.5 s after any reset, cut or message of over 25 ms, and whenever those who could tell had restarted or been paused. Now a path counts as split
only after a cut of 350 ms, a dial that met a cut, or one message of 200 ms. A restarted writer must be able to tell, and so must the other sites after a pause. The 3.5 s remain only after
a split, since a dial that began in one takes 3 s to fail. A read is still judged as it passes the leases: a write that was acknowledged before the request was sent is shown by then or never required.

## What remains

- **A delay of over 400 ms between a minority and the rest** cannot be told from a split, and reads must go on in a split.
- **A firewall that rejects** looks like a death to the writer, which may not wait for a dead server. The reader learns of it with its next question, within 50 ms. Asking a third server would close this.
- **New, then old, before the acknowledgement.** Two servers cannot begin to show a write at one instant, so one must hold back reads from before the other may show it. That is a second round of
  messages for each write, during which every search that might touch the entry waits, in the whole site. With writes always in flight, that is the barrier that [lost](read-leases.md#options) at 30 ms a lookup. Not built.
- **Two servers that are split off from their witnesses and from most voters save nothing.** Suppose that s0 and s2 did, and s0 is then reverted while s2 is out of reach. To s0's old disk and to everybody
  that it reaches, that looks just like s2 having died before the revert. So either a reverted server waits for every server of its site, and one dead server or discarded clone keeps it closed,
  or it opens without a saved write. Both are worse than a refusal that writes nothing. The manual now says which servers go on saving.
