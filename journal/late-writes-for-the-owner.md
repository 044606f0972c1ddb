# A late write is judged before it leaves for the owner

This extends [late writes](late-writes.md) to those that another server stamps.

## The rule

A write that has waited through a stall of 120 ms leaves for the owner only if its server has caught up with every site, and no other connection's change has meanwhile touched its entry, or moved one above it.
A write that names entries, or renames or deletes one, also has every add, rename and delete for a rival. A tree delete has every change.

- A request to the owner has an ID, which its change repeats. So the sender knows its connection's own earlier writes, though another server has stamped them.
- A write that leaves is a rival from then on. Otherwise two that had waited on different connections would both leave.
- It is judged no sooner than 120 ms after its date. The owner can tell any later rival [by its date](one-date-for-a-write.md).

## Options

All but the last were weighed on paper.

| Option | Finding |
|---|---|
| Make a late swap on its own server | Two swaps of one value could both win. |
| Send it, since a swap finds its old value or fails | A newer write may have set that value again, and the modify may have other edits. |
| Date it back to the stall's start, and let the owner judge | Our first guess. The write then seems older than it may be, so one that was given up for it can overwrite it. |
| Plan it here for exact keys | The plan can fail here and succeed at the owner. |
| **Judge it here, by keys that follow from the request** | Built. |

## Cost

None of it was timed.

- A change that the owner makes for another server is about 8 bytes longer. The sender remembers the connections of its last 8,192 requests.
- After such a stall, a waiting write takes up to 120 ms and a catch-up more, where it was refused.
- The ID needs format 5. Until then a connection's own writes that the owner made around the stall are rivals.

## What is left

A read-only server cannot catch up with every site, and still refuses all that have waited through such a stall.
A rival that is dated within those 120 ms, and has not reached this server when it judges, is not seen.
