# Roles, and a lockout that cannot stop the hospital

**Status:** partly replaced by [Guesses count on all servers](shared-guesses.md).

## Roles in place of access control lists
Every search result passes the read check for each attribute, 240,000 times a second. An ordered list of
rules with filters, as in OpenLDAP, would be evaluated there, and is easy to get wrong. The needs were five
fixed kinds of caller, so a rule is a role, members and scopes. An ordinary attribute of an ordinary entry
needs no look-up; roles are consulted only for secrets, `cn=config`, limits and writes. The price was that
one ordinary attribute could not be hidden from some signed-in users and shown to others, which [read rules](read-rules.md) now do.

A rule is an entry with `member` values. So it replicates, follows renames, nests and merges per value with no
code of its own, and a new account under a deleted administrator's name inherits nothing.

Listing the ways in which a delegate could take a role gave two rules:
- Resetting an administrator's password, joining their group and deleting them are one case: *writing an entry
  through which a role is held*. Only administrators may.
- A member value that names no entry stands for whoever takes that name, and a subtree administrator can
  take a name, also by renaming a parent. Checking each add and rename would miss such paths. Instead a role
  follows only values that were resolved when they were written.

## Lockout
The usual design writes a counter at each failure. Here that would be a replicated write to 320 servers for each
typo, and a bind must not need a saved write. So counts are in each server's memory, and only the lock itself is
saved, with nobody waiting. Guesses spread over N servers get N times the limit, which the manual says.

Lockout is on by default, which is safe only because of three choices. Only *different* wrong passwords count, so a
device with an old password, or a script that polls until a reset arrives, never locks anyone. A lock lasts five
minutes. And the administrator and accounts with a reader role are exempt, since otherwise twenty guesses by anyone
would stop every application. A service account without that role can be locked like any user.
