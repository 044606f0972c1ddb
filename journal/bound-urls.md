# A dynamic group follows the directory

## Names

A `memberURL` was text, so a rename emptied its group. A group that denies access then admits everyone.

| Option | Verdict |
|---|---|
| Refuse the rename, or rewrite the URLs with it | Not built. The renaming server may lack the group, as [with DN values](bound-names.md). |
| Read the text through the record of former names, as of its own stamp | Kept for imports and older data. Alone it fails for a URL that is written after a rename which its server has not seen. |
| **Store each name's bound form after the text** | Chosen (`BoundUrls`). It covers the base, and the filter's terms on attributes that hold DNs. |

A URL shows the present names, and the group's members come from exactly what it shows. A part in which no name has changed stays as it was written.
So exports need nothing more. `undo` and `recover` read the bound forms, and the feed sends a group again if an entry that it names has moved. After the delete of an entry that was ever renamed, it sends every dynamic group.

A DN value ends with its entry. A name in a URL passes to the next holder instead, since a unit that is deleted and loaded again would leave the group empty for good.

Under 0.6.0 a site may have renamed a unit and given its name to a new one, which the group then meant. The upgrade must not undo that.
So the first rename or delete under format 5 says so in its change, and plain text follows no earlier one. That also keeps all servers alike during the upgrade.

## Deletes

A URL gets another stored form if it is written again after a rename, an add or a delete of an entry that it names. A later delete beyond a cut must end that form too.

| Option | Verdict |
|---|---|
| End the forms that the deleting server can work out | Built first. It cannot know a name from beyond the cut. |
| Store only the bound names | Not built. The URL would no longer show as it was written, so a client could not delete the value that it added. |
| Let a URL that is written back keep its form | Not built. It misses one that is deleted and added again. |
| At a read, let a removal end earlier values that show alike | Not built. A rename can make two URLs show alike, so one would vanish long after the other's delete. |
| **Remove a key for the bound names, and one for the text** | Chosen (`UrlRemovals`). |

Both keys follow from a stored form alone, so no later rename changes what a delete has ended. They are removed values like any other, and count when they are condensed.
The deleting server leaves out a key if a URL that stays has it too, as when two URLs differ only in how they spell a name. Such a URL that it has not seen is ended, and so is one with the same text whose name has passed to another entry.
The entry's next write ends the overruled forms themselves, as it does for DN values.

Each deleted URL leaves two more removed values of 32 bytes. A read of a group's URLs decodes its stamps.

## Dates

SSSD keeps a group's members until its `modifyTimestamp` differs.

| Option | Verdict |
|---|---|
| Date the groups that each change bears on | Not built. An apply would have to read each entry, and test every URL before and after. |
| Give a dynamic group no date | Not built. A poll would never find it. |
| **Show the server's last change of any entry** | Chosen (`LatestChange`). |

The date is taken as the request begins, so it is never later than the members beside it. Only searches and compares show it. The feed has no computed members, and would send every such group after every write.
An assertion of a date that a search has shown holds until the group itself is edited, or no conditional write of such a group could succeed on a busy server.

## What it costs

None of this was timed. Every poll returns every dynamic group in its scope, unless nothing at all has changed. After any rename, the next read of `memberOf` resolves the names in all URLs again.
