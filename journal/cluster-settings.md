# Settings that are given once

## The problem

Each of 320 servers had its own file, and nothing compared them. One server with `when-cut-off = save` in a site that should refuse breaks the site's promise. A revert also takes a file back to last week's.

## Options

None was timed: the choice is about what can go wrong.

| Option | Verdict |
|---|---|
| Leave it to configuration management, and only compare | A reverted server serves with last week's values until the next run of the tool. |
| A new control record in the ledger | It needs a format, a merge rule and a place in the summary. Exports, the history and the audit log would not know it. |
| One entry with all settings | Two sites that each make their first setting during a cut would clash, and one would lose an unrelated value. |
| **An entry for each setting under `cn=config`** | Replication, backups, exports, the audit log and the history come with it. It has a standard class, so 0.5.0 replicates it. |

An unset setting keeps its entry, since a delete would beat a later value from another site. If two sites give one key its first value during a cut, their entries [merge](bugs/entries-made-on-first-use.md).

## No value can stop the fleet

- Only keys that name no file, port or amount of memory can be shared. `cache-size` could kill every process, and `min-free-space` could refuse the write that corrects it.
- The command goes by the admin port, so no LDAP limit can shut it out.
- A server checks each value again as it reads it, because an import or an older server may have written anything.
- There are floors that a file does not have. `3m` looks like three months, and would erase the history on every keeper within five seconds.
- An LDAP administrator cannot write the entries. She could otherwise shorten the record of her own work, which used to take root on each server.

## Values that are needed before the store opens

The replica and the disk take three of the settings when they are made. Changing those under a running replica would be a new case for every safety rule.
A copy in the data directory gives them at a start. It may be old or missing, so the server reads the directory as its gate opens, and begins a new run if they differ, before any client is let in.
The new values are in memory by then, so a full disk cannot make that loop.

## What it costs in availability

A server that is new, or is reverted to before a change of one of five keys, passes its gate twice. A running server never restarts by itself, since all would do so at once. The status names it instead.

The file wins over the cluster, so every file of 0.5.0 means what it did.
