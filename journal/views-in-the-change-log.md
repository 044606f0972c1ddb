# A record says what a search would say

## The problem

Records were made from stored edits. But `userAccountControl` is stored without the flag that disables, and a search adds that from `nsAccountLock`. So a connector's copy showed a disabled account as enabled. The other views had the same gap.

## Options

Only the last was built, and nothing was timed.

| Option | Verdict |
|---|---|
| Leave views out of the log | No false record, but a full read has them, and they go stale. |
| Put each view's value into the event when the write is made | Exact for one server. It needs a new format, makes every write dearer, and says nothing of merges. |
| Read the view from the directory when the change gets its number | In a backlog, a disable that is followed by an enable is told as two enables. |
| Roll the entry back through its later events | Exact, but a busy entry's whole later history is read for each cut. |
| **Put the event's values into a copy of the entry, and ask the code for searches** | Chosen. |

If a later write has changed another attribute that the view rests on, the record leaves the view out. The comparison at the end of the cut then gives its present value. So a record never has a value that the entry did not show.

The log has the views that `*` returns. We thought of giving all views for every entry, for a consumer that names them. But then a consumer that reads `*` gains attributes that no search gives it.

We guessed that an event seldom has one attribute both with and without `;binary`, and left such values to the comparison. Every replace of a certificate has both, so the edits are joined.

## The spelling of a DN

A search spells a comma in a value as `\2C`, as OpenLDAP does. JNDI turns that into `\,` before ConnId's connector sees it, and the connector compares a `targetDN` with that text. So no one spelling suits both that connector and a consumer that keeps a search's text.

| Option | Verdict |
|---|---|
| Searches say `\,` too | It changes every DN that programs have stored, in `member` and `memberOf` as well. |
| All names in the log say `\,` | A copy that goes by `targetEntryUUID` ends with other text than a search gives. |
| **Only a name that the record ends says `\,`** | Chosen. The connector looks the others up, and a copy by UUID keeps none of these. |

The price is that a consumer which matches `targetDN` with a search's text, letter for letter, must now compare them as DNs.
