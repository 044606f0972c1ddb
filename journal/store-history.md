# One history of what each batch changed

**Status:** partly replaced by [Reading a group at one moment](one-moment.md).

**Problem.** A paged `(|(ou=icu)(ou=er))` missed a person who moved from one to the other. The plan had read the short `er` term at the
start, and the janitor removed her `icu` key before the search got there. No single term was wrong. The same happens in any plan that
reads two things at two times, and the [model test](store-model-test.md) showed a worse relative: a search whose index was dropped
ended early, with success. Only substring streams had a guard for that.

Nothing could tell a search what had happened while it was parked. Entries, member lists, rights and the tree each had a signal
of their own, raised at a different line of the applier, and a walk borrowed the member cache's log.

| Option for the search | Verdict |
|---|---|
| A RocksDB snapshot, or a janitor that waits for open searches | Not built. A parked client could pin files, or stop tidying, for as long as it liked. |
| Visit every entry that changed meanwhile | Not built. At 3,000 changes a second, a minute's search would read 180,000 more entries, most of them for a password change. |
| Plan again whenever a key is removed | Not built. A range can hold 2M IDs, and the janitor writes every 32 entries. |
| Add the entries that lost a key to the candidates (`LastingPlan`) | Chosen. An entry that matches throughout had its keys at the start, so it can be missed only by losing one. |

Those entries join the stream in ID order, so the search needs no record of what it has returned. If the history's 65,536 places
overflow, or the catalog changes, the search plans again from where it is. An OR that returns 60,000 of 300,000 entries took 32 to 39 ms
of CPU with this and 31 to 37 without (one thread, best of 150, four pairs). A first measurement with the common pool on showed a third
more, but it counted only the calling thread's share of the work.

## What asks the history

The applier describes each batch once (`BatchEffects`), and `Shown.publish` enters it in `StoreHistory` before the batch is written.
Cursors, walks, plans, member lists, the janitor and the caches of rights ask it, and the same record replaces the tree.

We kept flat rings, one for each kind of event, and not a list of the records themselves. Live batches are mostly of one change, so
a list would cost an object and five arrays a change, and a flood of member edits would push out the rare renames.

`ByteCache`'s tickets and `TermVersions` stay as they are. They work on keys, below entries, and must also follow tidying and index
builds, which have no USN. `Store.write` feeds both from the batch's own keys, so no caller can forget them.

## Filters that name several members

Links are in the members' records, so `(|(member=A)(member=B))` reads A's record and then B's, both to plan and to test a candidate.
One change that swapped B for A between the two hid the group. Starting again whenever any group changes might never end for a
filter of a thousand terms. So `Lookup.atOneInstant` reads again only the named entries that the history lists, until a pass finds
no difference, and then repeats the work on those. That left out texts, nested groups and missing names, and [one moment](one-moment.md) has replaced it.
