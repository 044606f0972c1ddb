# One merge rule for a membership and its end

## The problem

A member is a link in the member's record, and its end is a value in the group. [The first design](memberships-that-end.md) kept the two in step by writing both, and by giving the server's own removal a low version.
So an edit of either undid another site's edit of the other, and the outcome depended on whether a server had saved the removal before the heal.

## The rule

It holds for each member alone.

1. The last add or removal by a client says whether the group holds the entry. An edit of an end is neither.
2. A new end, or the delete of one, takes away the ends that its server had seen. Of those that are left, the earliest counts.
3. An end belongs to one membership. It does not count once the entry was added anew: after a removal that the end's writer had not seen, or after the end's own time. An add of a present member begins nothing.
4. Nothing that a server writes by itself changes the outcome.

## How it is stored

- An end has the member's ID and the version of its add after the text (`StoredEnd`). Clients, exports and the history get the text alone.
- An add after a removal also writes a removed link of a third kind, with that removal's version (`MemberLink.BREAK`). It voids the ends of earlier adds. Every group needs it, since its first end may be beyond a cut.
- A removal leaves the member's ends stored and unseen. If a later add from another site beats it, the member is back with whichever end is the newest.
- When an end comes, a server adds a receipt to the group, and tells the history that the member has left. The link stays. Every read and write leaves it out, also in a backup, which has no clock.
- `SpentEnds` takes out such links and ends after a [roll call](merging-by-value.md). No edit that could give them a meaning is then on its way.

`EndEditor` lies below the access checks, so `undo` and `recover` write by the same rule as clients. They mark no break, since they put back the membership that was.

## A repeated add

It gets a new stamp, so that it beats a removal which it had not seen. So the stamp cannot also say when the membership began, which rule 3 needs. From format 5 on, the link of a repeat carries the time of the add that it repeats (`MemberLink.began`). That wins and loses with the stamp, so links merge as before. By its encoding it costs under 20 bytes in the member's record, and 6 in the change.

| Option | Verdict |
|---|---|
| Void ends only by breaks | A first add marks none, so it would lose to another site's end that had passed before it. |
| Mark a break with every add | That doubles the edits and links of every group. |
| Take the beginning from the break's own stamp | The break with the highest version need not be that of the latest add. |
| Let a repeat mark a break where its membership began | That voids an end which another site has set in the future. |

Format 5 kept only the last add. Take three sites that are all cut off: one has set an end, the second makes a first add after that time, and the third later repeats the old add. The end then counted, and the member was lost.
So a repeat of format 6 keeps the last other edit beneath it, and the later of the two beginnings counts (`MemberLink.Beneath`). Only repeats grow, by one stamp.

| Option | Verdict |
|---|---|
| Merge every link's beginning by its maximum | Each removal would have to store one, or the order of arrival would matter. And servers that had already folded old adds away would differ from those that meet them late. [Texts](bugs/old-end-hides-a-member-who-was-added-under-her-next-name.md) do merge so, since only new edits give them a beginning. |
| Let a repeat take the version of whatever it beats as its beginning | That needs no second stamp, but a removal after the end would then begin a lasting membership. |

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| The removal gets the link's version plus 1, and an extension plus 2 | A repeated add on the removing side lifts the link above the extension, which is then lost. |
| An extension stamps the member at the present version | That is 0.6.0. It undoes a client's removal. |
| A repeated add writes the end again | That brings back an end which another site has replaced. |
| Compare the end's stamp with the link's | It cannot tell a repeated add from a new membership, and an end from beyond a cut can be later than either. |
| A server puts the member back when an extension arrives | The member is missing until that write, and a deleted end leaves nothing to find. |
| **Remove nothing until every server has seen the end** | Chosen. |

## What it costs

None of this was timed.

- Adding a former member is two edits in place of one.
- While a server is away, ended members and unseen ends stay stored. They count towards the group's 16 MiB, and a listing of the group looks up each such member.
- Showing `ratchetMemberEnd` reads the member of each end.
- Under format 4 a server still removes a member with its end, and stamps one with the other, since 0.6.0 does. Its faults across a cut remain until the last server is upgraded.

## Tests

`MembershipModelTest` makes 1,600 random steps on two servers across cuts, while the servers save ends as they come. Its model has only what clients asked for and what each had seen. `MergedEndsTest` has single cases.
