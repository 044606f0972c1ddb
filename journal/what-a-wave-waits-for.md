# What the owner's wave waits for

## Problem

Before it checks a condition, the owner [hears every site](ordering-plain-writes.md). Its wave pulled every journal to its end, and a wave that took over 3 s excused nobody.
So one hung disk, or one photo on a slow line, stopped every conditional write in the cluster.

## Options

| Option | Finding |
|---|---|
| **A server names only what it may show** | Built. What is not in a second site yet has not been acknowledged. A server that passes on a neighbour's point, and does not show that yet, still names its journal's end. |
| **A server whose disk has hung for 1.5 s names nothing** | Built, with the first. On real servers 70 of 70 increments then succeeded. |
| Those two alone | We expected them to settle the photo too. The increment and all six adds got (52): the clinic's answer was behind the photo on the same connection. |
| Go on without a neighbour that has not answered for a second | Not built. A hub's second begins after its asker's, so the asker would drop the hub with the clinic behind it. |
| Go on without one from which no whole message has come | Not built. It misses a photo on its way into the clinic, which holds up the question. |
| **A neighbour in another site says at once that the wave has come** | Built. One that has not said so in a second is missed. The increment then succeeded, and one add in each of three races. |
| Excuse every site that is missed in that way | Built, and wrong. We had thought only of one clinic, which saves nothing while its line is full. Two sites behind the line save in each other, and [a false assertion then passed](bugs/photo-on-a-slow-line-lets-a-false-assertion-delete-an-entry.md). |
| **A wave that has passed a full line may miss only one site** | Built. Each answer says whether the wave has passed one. If two sites are then missing, the wave fails and excuses nobody. |

A site that the tree has missed is now asked on every link to it, since the first may lead to the hung server.

## Cost

- A single site whose line stays blocked for 5 s counts as out of reach, as does one with a round trip of over a second. Its plain writes then count as coming later. Each wave takes a second or two for as long as the line is blocked.
- With two sites behind a full line, or one there and another out of reach, conditional writes get (52) until the line is free, as in 0.6.0.
- A wave has one more small message on each line between sites, and its answers one more byte, from format 5 on. It passes a full line only once the whole cluster has that format.
- A unique value is refused with (52) where it was checked locally: on a server that is being drained, or while the owner is in reach and cannot catch up.

## Later: a tree that leads through the clinic

A clinic's lines can be the shortest, and the tree then joins two fast sites through it. In the simulator the first conditional write after a photo was refused in every layout with a photo from a clinic, also where the tree was a star.

| Change | Finding |
|---|---|
| A site that is asked directly answers for itself alone | Built. Before, it answered nothing if the wave had reached it already, or asked the clinic again. |
| Two missed sites fail a wave only if one lists a remote witness in the other | Built. A deputy that has only just become a witness may be missing from that list. |
| Dial a second server of a blocked site | Removed again. The pull after its answer sends the photo over that link too. With the three changes so far, two of four runs on real servers failed. |
| Remember a full line from wave to wave, and count a site as missed from the start of the first wave that did not hear it | Built. The first write then took 5.5 to 6.0 s, and most later ones 0.4 to 1.0 s. |
| Ask the witnesses that stand by, while a large change arrives on every WAN link of the tree | Replaced. A site that hangs from the clinic may have its only standby there too, and one write then took 12 s. |
| List a server of a third site as a witness for that time, and ask it | Built. That write took 1.4 s. A second parent would have sent the photo again. |

A photo that *leaves* the owner's site over its only tree link still holds up that site's writes, plain or conditional. Asking a second witness then would send the photo twice, perhaps over the same line.

A server names its site only while it holds its leases, so a wave has every server renew them as a read would.
