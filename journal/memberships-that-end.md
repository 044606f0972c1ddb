# Memberships that end at a set time

## The problem
A locum's right to prescribe should end with the shift, on every server, also on one that is cut off. A nightly job is late, and fails in silence.

## Options
| Option | Verdict |
|---|---|
| A server deletes the member when the time comes | Not alone. It is late by a write, and never comes where no write can be saved. |
| Hold back reads until that delete is shown | No. One ended member would stop every long search in a site that refuses writes. |
| Reads leave the member out | Not alone. No change dates it, so feeds, polls and the history would never hear. |
| An end time in each link, as in Active Directory | No. It changes the records, layers and exports of all links for the sake of a few. |
| **Reads leave it out, and a write follows** | Chosen. |

## How it fits
This is format 4. From format 5 on, [one merge rule](one-rule-for-ends.md) takes the place of the versions below.

The end is a value in the group, so it is set in the member's own change, under the same rights. It holds an entryUUID: a DN would miss a rename, and the member would stay for ever.
Such groups are found through a class and the index of classes, so no index was added. A directory without any pays one comparison for each look at someone's groups.

Writes, unlike reads, still see an ended member. Otherwise a `replace` would drop the end and leave the link, and the member would be back for good.
For the same reason ends are written value by value, and the class is never taken away.
The first draft also dropped the end of a deleted member, whose link lies in its tombstone. An undelete would have made it a member for good, so that end now stays.

The removal takes the least version that beats what it found, and an extension stamps the member again. So an extension from beyond a cut wins at the heal.
That version also has to beat the group's other ends, so a later edit of those on the removing side makes the removal win. That errs towards less access.

The run that wrote the membership removes it at once. Others wait from 0.5 to 3.5 s, with short waits exponentially rare, so that 320 servers do not all write. Two removals do no harm.
The owner of conditional writes was not used, since a site that is cut off has none.

## What it costs
Nothing in availability. Servers agree on the moment as well as they agree on the cluster's time. A feed is later by one write.

Four servers in two sites were asked in turn across an end. The last question that found the member began 0.7 ms before it, and the removal was stamped 98 ms after it.
With the writing server reverted, the other three were as exact, and one of them stamped the removal after 3.0 s.
