# Tombstones that can be undone

## The problem

A tombstone of 0.3.0 is a flag. An undelete needs the entry's values and memberships, alike on every server, whatever edits raced with the delete.
And no revert, clone or late change may ever bring an entry back.

## What we built

A delete of format 2 is a stamp with an author, and the entry goes on merging underneath it. An undelete lists the stamps that it
cancels, so a delete that it has not seen still holds. Nothing else can cancel one. A delete of format 1 erases the entry as it always did.

We considered having the undelete carry the origin's copy of the entry, which would keep applying it blind. But an edit that raced with the delete
would then be indexed on some servers and not on others, and a large group would be one huge change. So this one operation reads: a batch that
has one is prepared again by the writer, which appends the whole stored state to itself. Index keys, the name's claim and member lists then follow by the usual path.

A deleted group's memberships lie in its members' records. Leaving them there for 180 days would bring back the read for each
dead group that we [had removed](churn.md). The janitor parks them under the group's ID instead, with the stamp in the key, and an undelete appends them again.

The convergence test undeletes at random among tidying, crashes and catch-ups, and at the end undeletes everything and compares the servers.

## What an undelete has to mind

A server that has purged a tombstone cannot undelete it. An undelete is therefore refused after half of
the origin's `tombstone-lifetime`. That is safe only while all servers have about the same setting. The digest covers only live entries.

## When a purge is safe

At first each server purged by its own clock. The other half of the lifetime was meant for the undelete to arrive. A clock 200 days ahead, or a long cut, used it up.

| Option | Verdict |
|---|---|
| An undelete asks every server first | Not built. One dead server among 320 would block it in an incident. |
| The purge is a replicated write | Not built. It converges, but one wrong clock then empties every server's bin. |
| Count a tombstone's age in running time | Not built. Each revert takes that clock back, and old tombstones would start from nothing at the upgrade. |
| The undelete carries the entry, or a server that lacks it asks for it | Not built. Asking is exact for any cut, since the request follows all that its server had. It needs a large group's members in steps, and a list that outlives a crash. |
| **Several clocks, and a roll call** | Chosen. The earliest clock among the voters and the links decides, and every server must have answered since. |

A roll call alone would let one absent server keep deleted people's hashes on every disk for good. So the wait ends after a second lifetime.
A site that is cut off for that long, 270 days or more after the undelete by default, can still miss it. Asking for the entry is what is left to try.

What arrived for a purged entry used to be tidied into an erased record, which every sweep sent on, and which beats a live entry. It is now dropped.
