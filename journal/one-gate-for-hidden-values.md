# One gate for hidden values and audit lines

LDAP searches obeyed the read rules and audit rules. The history, the help desk's page and the status each judged for themselves, and about twenty scripts showed where they forgot.

## Where an entry lay

A past value must be judged by its entry's place of that time. The history records no place, and a parent can move too.

| Option | Verdict |
|---|---|
| Record the DN with each event. | No. It changes the format, leaves the kept history open, and a DN misleads once a scope is renamed. |
| Read the renames from the history. | No. It takes a query for each ancestor, and the history may have gaps. |
| Hide all values of an entry that has ever moved. | No. People move all the time. |
| Use the former names that the store keeps. | Taken. |

`PastEntries.asOf` takes the first name that the entry gave up after the change, and the same for each parent. The places keep their IDs, so a renamed scope still covers them. It is asked only if a rule exists. Its time was not measured.

The store lists some renames' new names as given up at once. Then both names count, which can hide more and audit more, but never less.
A change that was made in a partition, after another site had moved its entry, counts as made in the new place. That stays open.

In the list of all changes, a hidden one keeps its time, author and kind. In one entry's list it is left out, since its time would tell whose it is.

## The table of routes

`RouteTableTest` fails if the source has a route that `routes.txt` lacks, and holds each row against every role. A table in the product that refuses unlisted routes was the other option. It gains little, since an unlisted route is already only for administrators, and any unlisted POST is audited.

## The line before the change

A command's line has its result, so it cannot come first. Writing success first and a refusal afterwards would have made the first line false. So there are two lines, as for a long search.
