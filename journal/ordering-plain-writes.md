# Plain writes get a place among the conditional ones

**Status:** replaced by [One order of writes](one-order-of-writes.md).

## Problem

[The owner](one-owner.md) ordered conditional writes only among themselves.

1. A plain write is saved once it is in a second site, which need not be the owner's. A later conditional write missed it, and then beat it by its stamp.
2. A plain write that is still in flight was beaten in the same way. Both clients got success, and no order of the two explains the result.
3. An assertion on `uSNChanged` was checked on the client's server alone, so two clients of two servers both passed.
4. A deposed owner's delete-and-add from 6 to 7 merged by value with its successor's from 5 to 6, and left two values.

## The owner first hears every site

A request waits at the owner for a wave along the tree, the one that [late writes](late-writes.md) use. Requests share waves. A cluster of one site needs none, since leases cover it.

| Option | Finding |
|---|---|
| Send plain writes of integers to the owner too | Not built. An assertion can name any attribute, and a site that is cut off could no longer set a `gidNumber`. |
| Refuse while any site is unheard | Not built. One clinic's dead line would stop every counter in 14 sites. |
| Go on as soon as a wave misses a site | A wave also misses sites while a tree mends itself. |
| **Go on after a site has been missed for 5 s** | Built. That is when a site itself begins to save alone. A wave that is merely slow excuses nothing. |

Two findings changed the first version. A site that was split in two left the cluster with two trees, and the wave missed a site that was in reach: it now asks missed sites directly.
And an owner that could no longer save kept its requests for the 5 s, so its replacement took 12.5 s: it now lets them go. A candidate sends waves while it claims, so its 5 s run beside the old lease.

## A conditional write keeps the version that it read

No wave can find a write that is made just after it passed. Such a write must count as coming later, so it must win. The edits of the attributes that the condition read
therefore keep the version of the replace that they follow, and win by their time, as [lockouts](lock-versions.md) do. No stored format changes.

| Option | Finding, all on paper |
|---|---|
| A delete-and-add replaces the attribute, with the clock's version | It ends the second value, and also a saved add from a site that is cut off. |
| The version read, plus one | A deposed owner's long chain beats its successor's short one. |
| The time at which the wave began | It rests on clocks that agree to within a round trip, and needs a further floor for each new owner. |
| Mark the owner's values in the record | Exact for sets too, but a new stored form for a rare case. |
| **The version of the last replace** | Built. Values that plain writes added since are removed by name, so an add that the owner has not seen stays. |

Our first sketch restated the last replace even if a value that was added since stayed. A deposed owner's removal of that value then took effect while its add did not. Such a set merges by value, as before.
So do members, keys, classes and sets of over 4 KiB. Secrets, account state and DN values keep the clock's version, which sign-ins and renames compare with others.

## Values that only one server has

The client's server asks the owner for its position, shows that much, and judges the terms on `uSNChanged` itself. The owner then writes only if its entry has not changed since that position. If it has, the terms are judged again.
A fingerprint of the entry would save the first trip, but a group's members are not in its record.

## Cost

- With several sites a conditional write takes a wave more, and one with a local term takes two trips and two waves. The latter now fail in a site that is cut off, like the others.
- Conditional writes pause for 5 s when a site goes out of reach, and are refused while the owner cannot catch up with a site that it does reach.
- A plain write from beyond a cut, or of unknown outcome, takes effect when it arrives, even if conditional writes were made later by the clock. One that sets a counter sets it then. Before, it was dropped without a trace.
