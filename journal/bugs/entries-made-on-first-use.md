# Entries that a command makes on first use

## What went wrong

During a cut, one site set `history-retention` to 30d, the other to 2d, and the first to 900d. After the heal all servers used 2d, and a `CNF:` entry stayed.

Each site had added its own entry for the key. A name conflict goes by the stamps of the adds, so the last value was in the loser. The design had accepted "one wins", and missed that the winner need not have the later value.
`ou=people` and `ou=groups`, which `user add` and `group add` make, had the same fault: one site's accounts ended up under a `CNF:` name. So had the policies that `follow` makes.

## The fix

| Option | Verdict |
|---|---|
| Read a setting from all rivals, by the value's stamp | It mends one reader, and leaves the conflict. |
| Make the entries at `init` | Upgraded clusters and new keys would still need a first add. |
| **Derive the entryUUID from the purpose** (`FirstUse`) | Two adds of one entryUUID already merge value by value, for `recover`. It needs no new format. |

An unset on a site that has no entry stamps the empty value, so it beats an earlier value from elsewhere.

Two enrolments of one read-only name must not merge. Each has its own key, so one saved credential would stop working, and the other would get the passwords of both.
They stay a listed conflict. `read-only remove` deleted only the winner, which left the other credential valid. It now deletes both.

A keytab is a value of the general policy, and no entry.
