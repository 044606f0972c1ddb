# What a poll must see

**Problem.** 0.3.0 broke two kinds of syncing client. After a re-seed, a poll by `uSNChanged` or `modifyTimestamp` missed 1,000 of
1,000 disabled users, because the copy brought another server's numbers and arrival times under an unchanged `invocationId`. And real
SSSD kept old members: it compares a group's `modifyTimestamp` with the one that it has cached, and if they are equal it ignores the
members that it has just fetched.

## After a re-seed

| Option | Verdict |
|---|---|
| A new invocation ID | Not built. It would not help a client that polls by time, and we promise that a re-seed keeps the ID. |
| Compare the two stores, and date only what differs | Not built. It is exact, but it is a pass over both before the server can serve, and an empty disk has nothing to compare with. |
| An offset on every USN that clients see, and a floor under arrival times (`SyncFloor`) | Chosen. It is one record. Each poller reads again all that has changed since the import, once. |

## A group's time

The time of the last write cannot do the job. A removal made at 09:00 and arriving after an add made at 09:01 leaves the maximum at
09:01, and so does a second edit within one second. We wanted a value that is the same on every server, and found none that was cheap.

| Option | Verdict |
|---|---|
| The origin of a rename or delete also writes to the member's groups | Not built. It misses a member that was added concurrently, a moved ancestor, and the late removal. |
| A hash of the member list as the fraction | Not built. Every server would agree, but SSSD asks for the time of each of a user's groups at sign-in, and each would have to be listed: about 100 ms for 100,000 members ([member lists](member-lists.md)). |
| That hash, but only in an answer that lists the members anyway | Not built. It is free, and equal on every server. But one entry would show two values, and a client that asks for the time alone, to learn whether to fetch the members, would see no change. |
| Whole seconds, raised by one for each edit | Not built. A group with 100 edits a second would be hours in the future within minutes, and a client that takes the highest time it saw as its mark would then miss everything else. |
| The arrival time here, with the USN's last six digits as the fraction | Chosen. Active Directory's `modifyTimestamp` is each server's own too, and it has a fraction. |

The price is that servers differ in this one value, and that a program must parse a fraction. Our own audit did not. Polling as 0.3.0 described it still works, also with
the highest time seen as the mark. What breaks is a comparison of two servers, and an assertion that was read from another server. We accept that, since the alternative leaves revoked members in force. Only groups
pay it, and exports keep the time of the last write so that two servers' exports stay equal.

## Finding the groups

A link lives in the member's record, so a rename or delete wrote nothing to its groups. The writer now reads the leaving entry, and
appends an empty state with the batch's USN to each of its groups, in the same batch. Leaving it to the janitor would keep the write
blind, but the janitor may be minutes late, and by then a poller's mark has passed the change.

With 4% deletes and 1% renames among 240,000 changes to 300,000 entries, the writer's CPU was 7.7, 5.7 and 7.7 µs a change, against
6.5, 6.0 and 6.6 without the reads (three pairs, side by side on a busy machine).

Reading is bounded. A move of more than 1,024 descendants, and a catch-up that is written as files, raise one floor under all groups
instead. No index lists all groups, so the next poll from below that floor scans.

**Conflicts.** Rivals for a name are dated like groups. A second floor dates LostAndFound and its children at each batch that may change them, and one that leaves it is dated by a write.
A replay after a crash joins changes into larger batches, so a conflict that begins and ends within a batch dates its rivals and their groups too.
A cycle of moves that does so is not looked for.
