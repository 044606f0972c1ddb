# Deputies: a remote witness without the voters

## The problem

A confirmation from another site counts only if a site that is reverted whole will ask the server that gave it. The site learned whom to ask from the voters,
so a new remote witness needed most voters, one of them outside the site. Three histories made a site save alone with the WAN up:

- With two sites, both voters of the far site go down, and the link moves to a third server.
- A region with a minority of the voters is cut off. Its sites reach each other, and one gateway restarts.
- A second site joins while the voters cannot change, so none is outside the first.

## What cannot be had

Suppose that a server X could count with nobody else outside the site knowing. The site is then reverted while X is away. Its gates see the same bytes whether or not X
confirmed anything, so they must wait for X in both histories. Whoever may count without a word to others must always be asked.
If that were every server, a reverted site of 23 would dial 297 others, and any one that was down would keep it closed.

## Options

| Option | Finding |
|---|---|
| Let writes wait until a voter is back | Not built. Exact, but two dead servers in another site stop all writes. |
| A lost site with most voters asks every outside server | Not built. A server that has been dead for days blocks it, and a cut-off region gains nothing. |
| A lost site asks the other site's members | Not built. That site can drop a member that this one still uses, and neither would know. |
| A list counts once an earlier witness holds it | Built, since a gate finds such a list as it finds a write. By itself it is no help when the earlier witnesses are the ones that died. |
| **The site lists the members of two other sites in advance** | Built. |

## The rule

A `DeputyList` names servers that a lost site asks, and says which of them are *ready*. A server counts a ready deputy once a quorum of its own site holds its list of remote witnesses.

The first serving member changes the list in two records. The first adds the new deputies as not ready, and makes the old ones not ready. The second makes the new ones ready and drops the old.
It waits for two things.

1. The first record is off site, like a saved write. So a gate finds that record or a later one, and asks every ready deputy.
2. A quorum of the site holds the first record, and has been pulled. That quorum meets the quorum of any server that was about to rely on an old deputy.
   Either that server saw the deputy as not ready, or its list comes before the second record in every journal. A gate that no longer asks the deputy as such then asks it as a remote witness.

Two servers may write at once. A gate asks the servers of both lists, and a deputy is ready only if both say so.

For a voter set with nobody outside the site, the oldest server of the other sites stands in. A gate with no outside voter already asked all established servers there.
This replaced the exception by which such a site showed control records early, and the checker's excuse for it.
While reading that rule we saw that it asked for an outside voter of the settled set only. It now needs one of each set in force, since a gate may learn that a proposal was settled.

## What it costs

- A site that is reverted whole waits for every member of two other sites, and no longer for two to four servers. A member that died before the revert is dropped within about 4 s, and a silent site after 10 s.
  One that dies with the revert, or after it, must return or be removed.
- A single revert asks no deputy.
- Each change of a site's members adds two records in each site that has it for deputies.

## What remains

A site still saves alone if it reaches neither most voters nor any deputy, but only some other server: a clone of under a day, a site beyond its two, [a site that has been absent](bugs/a-site-saves-alone-beside-a-reachable-site.md), or a server that joined after the last outside voter and deputy had died. By the argument above, each server that we add there is one more that can keep a reverted site closed.
