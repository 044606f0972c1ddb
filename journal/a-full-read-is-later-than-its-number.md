# A full read is later than its number

## The problem

A consumer notes a number, reads all entries, and then follows the log. The log was exact for a copy that stood just at that number. But the read is later, and its server may have any of the changes that have no numbers yet. Two scripts showed a group that kept a false member: one read between two renames, and one in a site that was cut off.

A replace overwrites whatever the read saw. The trouble is a value that is added or deleted singly and names an entry, since its text depends on which renames the server had.

## Options

Only the last was built, and nothing was timed.

| Option | Verdict |
|---|---|
| Give a number that will fail, if the server is cut off | The partition can begin after the number is given. |
| List each attribute whole at every edit | Exact, but a group can have a million members. |
| Store in each event the name that its writer saw | A new format, and a third server can show yet another name. |
| Delete all former names at every edit of a member | Exact. But once `ou=people` has been renamed, every such edit takes two records for ever. |
| **Delete the names of the renames that are not settled** | Chosen. |

A rename is *settled* once every server shows it, and all that they wrote before that has its number. The keeper learns that from the roll call that purges use, at most once in 10 s, and only after a cut has met an unsettled change. It keeps the answer in memory, so a new keeper's first cuts delete some names in vain.

Members are linked from their entries, so a later rename finds even a membership that has ended. No index leads to a removed `seeAlso`. So the removal of such a value is followed by a replace with the values that remain.

## What we nearly got wrong

Read rules judge a value by its text. A former name of a scope is no scope, so the delete of `uid=star,ou=closed` would have shown a hidden member once `ou=closed` was renamed. Mixing an entry's names with a moved parent's can do the same. In those cases the group is listed whole.

## What is left

A unit's rename takes out the old names of the entries below it. It misses an entry that an earlier cut has moved out or deleted, though a server that was cut off can have shown that entry below the unit's new name. Finding such entries takes a scan of the history back to the settled changes, which a new keeper does not know. The model has the case in `histories/open`.
