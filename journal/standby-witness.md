# A stalled mate stays on the witness list

## The problem

B and D are a site of two. D stalled for 4 s, the WAN was cut, and D went on. Both were up and reached each other, and every write got unavailable (52) until the heal. A test of two sites met this by chance.

After 0.4 s B had made itself the site's only member, and after 3 s it had replaced D by a witness in the other site. [A list of one needs the voters](gate-asks-the-site.md) for any new witness, so it could not take D back.
The list of members was no obstacle: a server that is no member reads and writes under the member's leases.

## What no rule can do

Take two histories in which B has lost sight of D.

1. The WAN fails, D returns, and B saves a write that only D confirms. B is reverted, and then reaches every server but D.
2. D is dead. B is reverted, and then reaches every server but D.

B's disk is the same in both, and so is all that the other sites hold. B must stay closed in the first, so it stays closed in the second.
For as long as B is ready to save with D in a cut, a reverted B therefore waits for D. Only the end of that time can be chosen.

| D is given up | The site stops in a cut that begins | A reverted B waits if it is reverted |
|---|---|---|
| Never | Never | At any time after D's death, until `ratchet remove` |
| [After a minute](absent-mate.md) | Over a minute into D's absence | Within a minute of D's death |
| After 3 s, as it was | Over 3 s into a stall or a stop | Within 3 s |
| **When a dial to it fails, and after 3 s at the least** | Over 3 s into a stop, or 9 to 14 s into a stall | Within 3 s of a stop, or 9 to 14 s of a silent death |

A stopped process refuses the dial at once. A silent link is closed after 6 s, and the dial then takes 3 s to fail if the host is gone, or 8 s if only the process is frozen. So the rule needs no timer of its own.
A mate that is heard, but whose disk is full or has stalled, gets the same 14 s. At first it was kept for as long as that lasted, because we thought that it could answer a gate.
A second reader showed that it cannot if its disk hangs, and a reverted B then stayed closed for good.

## The rule

In a site with at most two members, a new witness list that would name no server of the site keeps the old list's mates at its end, as *standbys*.
A standby is dropped when a dial to it fails, when it is found at its gate, or when it has not served for 14 s. It moves to the front again when it serves. Both are ordinary changes of the list.

## Why it is safe

Only the choice of a list changes, and the safety rules hold for any list.

- A standby is a witness. It confirms only what it has synced, and a suspect's gate and a repair ask it like the others.
- It is on the old list and on the new one. So it confirms while the new list waits for the voters, at whatever instant the cut begins. The same goes for the list that brings it to the front during the cut.
- `witness-asks-wards` exempts a server that has a witness at home. A standby must not pass for one, so only the first name of a list is looked at. Release 0.5.0 reads a list in the same way.

## Not built

| Way | Why not |
|---|---|
| A list of one grows without the voters if a standby holds the proposal | It would let either server restart during such a cut. But a member that is reverted unnoticed need not ask its witnesses, and would answer by itself from old entries. That trades a refusal for a wrong answer. |
| The voters note whether B ever lost them | B's own death looks like a cut to them. |

## Tests

`SmallSiteHistoriesTest` cuts the WAN at eight instants of a stall, and after a stall of the line between the two. It also plays history 1, and shows that a silent standby is dropped with no list in between.
The last instant was first 10 s, and failed: a simulated pause freezes the whole host, so the bound there is 9 s.
