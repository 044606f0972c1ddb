# Commands that act as a person

## The problem

Every command, even `status`, proved itself with the cluster secret, which also exports every hash. `remove`, `drain` and `secret rotate` left no audit line. A model that tried 0.7.0 as a hospital's architect named this as a reason not to adopt it.

## How a command proves itself to many servers

A command talks to every server, and `maintain` does so for hours, across reverts. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A console session on each server | A one-time code works once, so the second server refuses it. Each server costs a hash, and each revert ends the session. |
| The password with every request | The same, and every server sees the password. |
| One server relays everything | The status is then that server's view, and is lost when it hangs. |
| **One sign-in, sealed into a ticket** | Chosen. Read-only servers already pass sign-ins around in this way, so the seal and the judgement existed. |

The ticket is the `Caller` of an ordinary bind, encrypted under a key derived from the cluster secret. It holds no right. Each request asks `Callers.rights`, as an open LDAP connection does, so there is no second definition of who may sign in.
A server whose entries may be old asks a serving peer. That includes one that is open only for reads: it "serves", and would have let a disabled operator in.

## Who gets the password

The pinned certificate of the cluster secret is in the secret's file, which a person lacks. So the command checks the certificate for clients, by its authority and host name.
The admin port spoke plain HTTP on loopback, where any local user can take the port of a stopped server. It now also answers a TLS handshake there, and a person's command never speaks anything else.

## What needed care

- **`remove` takes silence for death.** A running server that cannot check the person, or has a wrong certificate, would have looked removable. The status marks that case, and `remove` refuses it.
- **`remove` makes a new secret**, which an operator must not learn or choose. A server runs the rotation, and leaves out only servers that are removed. The route that takes a secret is closed to people, administrators too.
- **The command's name is its own claim.** It serves an early, clear refusal and the log. Rights go by a list of routes, and the line has the route too.
- **A command can give up by itself**, as when `drain` finds too few servers. It reports that, so a refusal has a line though no change was asked for.
- **A server at its gate has no audit log open**, and the commands of an emergency go there. It opens the file for that one line.
- **An auditor is no administrator**, so read rules hold for the history too.

## Jobs that have nobody to act as

The package's nightly backup, the archive's unit and the playbook's health check all use the secret. So the alert on its use would have fired every night, and been switched off. These options were weighed on paper.

| Option | Verdict |
|---|---|
| An account for each job | No. A backup needs an administrator, so a second key to everything would lie beside the secret. Anyone could lock it out, and an upgrade cannot create it. |
| Never count `status`, `backup` and `archive` | No. An operator's own backup with the secret is just what the alert should show. |
| **`--unattended`, for those three** | Chosen. The line stays, and only the count goes. It is the command's own claim, but a holder of the secret could already pose as a server. |

## A wrong guess

`follow` already had a `--password-file`. The first attempt renamed the new option in every other command as the command line was built. picocli passes a method's arguments by the options' order, so `group add` failed with "argument type mismatch". Only `follow` renames now.

## What is left

`verify` gives a monitor a 64-bit hash of each whole entry. It has stamps and salts in it, but nobody has proved that an unsalted secret cannot be guessed from it.
