# Recording what a write kept

An undo needs to know two things that a change's edits do not show. From format 5 a modify's provenance has them, as `KeptValues`.

## Who set a password

| Option | Verdict |
|---|---|
| Its date, with a margin of a minute for hashing | It [voided an owner's password](bugs/undo-voids-an-own-password-set-just-before.md). It remains only for changes from before format 5. |
| A short hash of each value | Not built. That of an unsalted value can be cracked. |
| A flag for "added" or "replaced" | Not built. It cannot say which of two passwords a later delete took. |
| **Each value's position among those that the write found, and their stamp** | Chosen: `PasswordLineage`. |

The undo starts at the stamp of the stored passwords and walks back. The stamp matters across a cut, where a write did not build on the one before it in the merged order.
A server's stronger hash counts as the password that it replaces.

## Which members a replace listed

| Option | Verdict |
|---|---|
| A flag for "replaced" | It is wrong across a cut. Members merge one by one, so a member whom the author added unseen outlives the replace, and the undo would keep it. It is used only past 10,000 members or 512 KiB. |
| Stamp every member again | Not built. It would write each member's record. |
| **List the members that it kept** | Chosen. The event then has both whole lists, as for any other attribute. |

## Cost

A replace of members carries up to 512 KiB more to every server, and the history stores the list twice before compression. Adds and deletes of members cost nothing more. A write of passwords carries one more stamp. None of this was timed.
