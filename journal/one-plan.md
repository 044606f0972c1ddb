# `recover` makes one plan

## The problem

`recover` sent its entries to the server again and again, in three kinds of pass, until a pass changed nothing. Each request decided for itself, on what the last had left.
Five open bugs came from that. A dry run could not see numbers, because only a refusal found them. A ring of numbers was turned entry by entry, so an ended command left one shared, and a ring larger than a request was not found at all.
An undelete could take only the name in the bin, so an orphan, or an entry whose later name was taken, stayed deleted.

## Options

| Option | Verdict |
|---|---|
| Teach the dry run each check | Not built. That is how it had been mended twice. It is a second implementation, and falls behind. |
| Rehearse the real run on a checkpoint, and record its writes | Not built. It is exact by construction. But a serving server would keep a second store, a writer and a stand-in for replication between requests, for each operator. |
| Plan on the server, in one request | Not built. A million deleted entries do not fit a request, and the server would hold them all. |
| **The server reports facts, the command plans, and the server carries out steps** | Chosen. No server keeps anything between two requests, and the planner is a pure function. |

## How it goes

1. `Survey` gets each copy's name, classes and numbers, and answers only for entries that bear on others: where a deleted one could come back, and who holds the numbers in question. A `Policy` says how much of a copy counts.
2. `Planner` settles all names and numbers from those facts.
3. The steps follow in a fixed order: entries that give up a number with its class, changes of numbers, returns from the top down, and last each entry's other values, from `ValuePlan`.

The facts of a large recovery come in several requests, so they are not of one instant. That is safe, because the writer checks every step again. A client that gets in between makes a step fail, and never makes it wrong.

Values are compared only in the last step, and are not frozen in the plan. That keeps the plan small, and loses no edit of another attribute that was made meanwhile.
A dry run's server cannot see values that name entries which have yet to come back. We first meant to send it every returning entry with every request, which is quadratic. Now the survey lists those values, and `Foresight` compares them in the command.

`undelete` has the same planner judge its entries, each with one place and the numbers that it was deleted with. Its dry run had checked nothing.

## Numbers

Each number is promised to one entry, so at most one entry waits for each holder. The changes therefore form trees, which go from their leaves on, and rings.

| For a ring | Verdict |
|---|---|
| Share a number for a moment | It was so, and an ended command left it shared. |
| Give one entry a spare number first | Not built. Nothing is ever shared, but an ended command leaves an account with a number that it never had, and each link waits for a round trip to another site. |
| **One change for the whole ring** | Chosen. It is a list of ordinary modifies, so every release can apply it. Chains go the same way, 1,024 at a time. |

A ring of over 166,666 entries does not fit a change, and is reported as taken.

## Names

A deleted entry takes the first that is free of: its name in the bin, the backup's name below the backup's parent, and that name below whatever has the parent's name now.
The last used to mean adding the entry again, which lifted a lock and brought an old password back. It is an undelete now.
A name or a number that some copy has is not given to an entry that merely was deleted with it.

## What the random test found

`RecoveryTest` makes random changes among four names and eight numbers, half the time on two sides of a cut. It then requires that the dry run prints what the real run prints, and that a second run changes nothing.
The first 12 seeds found two differences: a group that would be left without members, and the naming attribute of an entry that comes back under another name. 500 more found one, in an orphan that had lost its name to another orphan.
One difference stays, and is right: a dry run lists a live orphan under LostAndFound, and the real run under the parent that it has brought back.

## Cost

The command holds the facts of every deleted entry in memory. A `ratchet` of 0.5.0 and a server of this release cannot recover together, and say so before they write.

## Later: `follow` uses the planner of moves

`follow` had its own search for rings, and its own spare names. It knew only of entries that wait for a name. A unit that was replaced by a namesake, which took its entries, waited for ever:
the delete for the children, the children for their new parent, and that for the name. A chain of renames in the wrong order also took a round for each link.

It now sends the places of its refused entries to a server, where `MovePlanner` orders them as it does for `undo`. It reads each entry again at its turn, so a plan that is out of date costs only a retry.
Planning each request by itself lost, since the two halves of a swap can be a whole listing apart. Planning all entries first, as `recover` does, needs one instant of the old server, which it does not give.
Values were already compared in one place, `CopiedEntry`. `follow` needs no planner of numbers, since the old server's entries may share one.
