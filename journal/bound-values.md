# Which values give a right

A value is *bound* if it named its entry when it was written. Only such a value may give a right, since a delegate could take any other's name.
In 0.6.0 roles, owners, policies, the export, `undo` and `recover` each decided that for themselves. `BoundValues` now does.

## Imported owners

An import links members, but stores owners as text.

| Option | Outcome |
|---|---|
| Trust the text while the attribute has the version 0 and the entry was imported, as 0.6.0 did | Wrong both ways: a second owner ends the right, and a rename gains it. |
| Let the import store IDs | Does nothing for stores that exist. |
| Follow the text, and ask whether each name on the way has been held since the import | Tried first. Formats 1 and 2 stored every owner as text, so `FormatTest` showed rightful owners as unbound. |
| The same, since the value's own version | Chosen. The history does not keep that version, so `undo` still goes by the import. |

So plain text is always bound in a fresh import. An export lists an unbound owner as `ratchetUnboundMember: owner:DN`, and the import stores it in the form of a value that waits for its name.
A new attribute would have changed the schema, and 0.6.0 ignores this value.

## `recover`

The first plan was to leave unbound values out of every group, as 0.6.0 did for groups with a role. But whoever adds groups before people makes every member unbound.
`recover` would then have brought back none of an ordinary group's members, where 0.6.0 brought back all.

So a `Mod` can name entries whose values are to be stored unbound, and `recover` gives back the membership without the right.
It still leaves out a value whose name was taken after the backup. `undo` still leaves out unbound members, and now owners too.

A `replace` that kept an unbound owner bound it, unlike one of members. Any tool that writes back what it has read would have given the right away, so it no longer does.

## Policies

Counting only bound values would have taken one-time codes away, at the upgrade, from accounts that were added after their groups.
An unbound value counts like a policy in `cn=LostAndFound`: only where it is stricter.

## Costs

No format changes. For an account in a milder policy, each look at its policy walks its groups a second time. That was not measured.
