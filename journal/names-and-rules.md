# Names that one rule tells apart and another does not

## The problem

Two reports pulled in opposite directions. A Kerberos realm has `HTTP/www` and `http/www`, which our normal form took for one name, so the
import stopped. And `ann` with a soft hyphen was a second account that looked like the first, though RFC 4518 calls them equal.

Both ask for another normal form, and that form is stored everywhere: in the keys of names and former names, in changes, in the hashes
of forgotten removals, and in the keys of members that name no entry. [An earlier attempt](bugs/own-naming-attribute-ignores-case.md) changed it, and an
upgraded server no longer found its own entries.

## Options

None but the last was built. They fell on paper, each to a reader of the stored form.

| Option | Why not |
|---|---|
| Give new entries a new key, and look under both | A DN value that waits as text is indexed by the old form, so it would miss every Kerberos entry, and not only the rare twins. A rule that changes later would strand the keys. |
| Let `Dn.equals` ask a process-wide schema | Right nearly everywhere at once, but two directories in one process would share it, and names in hash tables would change their equality. |
| Drop invisible characters from the normal form | An entry that had held both spellings of a value, and had one deleted, would lose the other: a removal ends all spellings of its value. |
| Strip them from the name as it is written | Persian names need their zero-width non-joiner. |
| Let a lookup find the look-alike | Guards compare the request's DN with `cn=config` or the administrator's, so another spelling would pass them. Making `Dn.equals` as loose would make a stored look-alike the administrator. |
| **Keep every stored form, and decide at the moment of reading** | Chosen. |

## How it works

**Case.** A name's key is a bucket, as it already was for the rivals in a conflict. `NameClaims` sorts a bucket's entries by `Schema.distinction`, which is empty unless an
added attribute's rule keeps case. Nothing stored depends on the schema, so servers agree as soon as they have the same definitions, and a
rule that changes turns twins into a conflict or back with no rebuild. A server of format 3 would show twins as a conflict, so the second one is refused until format 4.

**Invisible characters.** `normalize` stays what the store merges by. Filters, sorts and index terms use `prepare`, which maps first. An upgraded server builds its text
indexes anew beside the old ones. Until then it also looks up the unmapped term, and scans for a substring that has such a character.
A name that has any gets one more posting, under what it looks like, and an add or a rename looks there. A directory without such names pays one cached read.

**What the first version missed.** `Dn.equals` stays as loose as the key, so each comparison of two names had to be found. The unit tests passed, and then a run against slapd showed three:
`follow` called a group in step that held the wrong twin, `undelete` brought back the other one, and the follower's cache of parents ignored case. Code that takes equal names for one entry must ask `Schema.isSameName`.

## Closing two gaps

**Filters during the upgrade.** While the text indexes were rebuilt, `(uid=ann)` missed `ann` with a soft hyphen. Not reading the old indexes would have made every sign-in a scan.
Seeking past each letter of the term is exact for equality, but does nothing for infixes. The old terms themselves show which entries are affected, so `TermMigration` now
passes once over the keys as the store opens, and writes new keys for those entries alone. The rebuild, its second copy on disk and the planner's special cases are gone.
The cost is one slower first start, in proportion to the number of keys.

**Look-alikes from two servers.** Both stayed, and a sign-in by `uid` then found two accounts.

| Option | Verdict |
|---|---|
| Derive the loser on each read, as for equal names | Not built. Every way of applying changes would have to look under a second key, and a directory with one such name would pay for that on all names. |
| Store new names under what they look like | Not built, for the reason in the first table. |
| **A serving server writes the conflict's mark** | Chosen: `LookAlikeConflicts`. All servers pick the same loser, a second mark changes nothing, and a rename beats it. |

Look-alikes from an import or from 0.5.0 must not count. So an add or rename that was checked says so (`SOLE_NAME`), if its name has invisible characters. Any look-alike
of such an entry must be concurrent, and an undelete that would make one is refused.
Both names show for about a quarter of a second after they meet, and for longer on a server that cannot save. The mark is permanent, as after the delete of a conflict's winner,
even if that delete was already on its way.

**Other ways for look-alikes to meet.** Reading the code showed three more, as only adds and renames had been checked.
Orphans of different parents meet in `cn=LostAndFound`. All orphans are in memory, so there the loser is derived on each read, and gets its name back with its parent.
An undelete under another name is now checked as a rename is. And an imported name could be deleted, and undeleted beside a look-alike that was added meanwhile:
a name that is later than the other's delete now counts too.

## What remains

- An import of an OpenLDAP server that had two look-alikes keeps both. To call that a conflict would rename a working account.
- A DN must be sent with the invisible characters that its entry has, as in OpenLDAP.
- An added rule that is looser than ignoring case, such as that for telephone numbers, is not used in names: such names would need one bucket.
- A group cannot hold two values that differ only in case while neither entry exists.
