# A sign-in upgrades a fast hash

## The problem
An import keeps `{SSHA}`, and gives clear text `{SSHA512}` since Argon2id would take hours. Such a hash stayed until the password was changed, which by default is never.

## What a plain write would break
| Danger | Answer |
|---|---|
| An upgrade in a cut-off site would undo an earlier reset elsewhere, as the later write. | It keeps the version of the hash that it replaces, and so loses to every change of password. |
| Open connections end when their stored password goes. | A connection also holds while the attribute has the version that it signed in with. It waits for format 4, since older servers lack that rule. |
| `ldappasswd` binds and then gives the old password, which is checked against the hash that is just being replaced. | The write follows the upgrade. |
| The first morning would be a storm of hashes and writes. | One at a time on each server, and only on an idle thread. Others wait for a later sign-in. |

The salt also [says which password it is of](recognising-an-upgraded-hash.md).
Deriving the new salt from the old hash would have let connections and `follow` recognise an upgrade without versions. It was dropped: for an unsalted hash, that salt is a fast check of the password.

## What it costs
An upgraded account's first sign-in on each server costs a slow hash. `follow` cannot tell an upgrade from a difference and puts the old hash back, and an old server may not know Argon2.
So a cutover sets `fast-hashes = keep`, as labs do, whose benchmarks count on cheap hashes. An account with two passwords is not upgraded.
