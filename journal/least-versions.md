# The versions of a conditional write's members, names and secrets

**Status:** replaced by [One order of writes](one-order-of-writes.md). This rule [still runs](bugs/conditional-write-beats-a-plain-one-during-an-upgrade.md) until a cluster has format 6.

## Problem

A plain write that the owner has not seen [must win](ordering-plain-writes.md). For plain attributes a conditional write keeps the version that it read.
That does not work where a version must rise, as for a password, whose version ends open connections, or for a single member.

## Options

| Option | Finding |
|---|---|
| A low version for the whole change | Written and dropped. The history sorts by stamp, so `undo` would see the change before those that it followed. |
| The time at which the owner last heard every site | Not built. It rests on clocks, and misses a write that was stamped and not yet saved. |
| **The version that was read, plus one, for each edit** | Built. It was rejected once because a deposed owner's longer chain would win. With [intents](deposed-owners.md) there is one chain. |

The step became two, since an `undo` takes the version plus one, and [won the tie](bugs/undo-in-a-cut-erases-a-later-conditional-write.md).

Edits of one value got a version of their own for this, in format 5. Secrets and account state move together, so that a password and its keys win or lose as one.
A password's version was also its date, which voids older Kerberos tickets, so such a write stamps a mark with the true date.

## What keeps the clock's version

Some versions are compared with times: those of a timed lockout, of `memberURL`, and of the members of a group with timed ones. A token's secret and drift are compared with each other. In `cn=config` a low version means that a rule once had a limit.

No version can order two replaces of members, keys or classes, which are stored as edits of different values.
