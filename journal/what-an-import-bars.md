# What an import bars and hides

**Status:** partly replaced by [What an import makes of policies, dynamic groups and repeated definitions](carrying-policies-over.md).

## The problem

0.3.0 kept every attribute that it did not know, as plain text that any user could read. Five accounts, each barred in
another server's way, were imported, and four signed in. A directory that had hidden 20,000 national IDs showed them all.
Reading the operational attributes in the schema files of 389 Directory Server and OpenDJ, and in slapd's modules, turned up
worse: OpenDJ's `ds-sync-hist` holds earlier values of attributes, passwords included.

## Translate once, or understand for ever

| Option | Verdict |
|---|---|
| Teach the sign-in each foreign attribute | Some 30 more names on the hottest path, and an administrator who must know five products to enable an account. |
| Stop the import at each one | Safe, but nobody can edit 40M entries by hand. |
| **Translate into four attributes of our own** | One way to undo each bar. A policy is judged once, so a password that would expire next week does not. |

None of these was built but the last. An expired password needed a state that refuses a bind, and that a help desk's reset ends.
`pwdReset` lets the bind succeed, which most applications take for a sign-in. The permanent lock outlasts a reset. A lockout dated
in the year 9999 does both, with no new rule in the server.

Where the file does not say whether a lock has ended, it holds. slapd's default duration is for ever, and ours is five
minutes, so keeping the old time as it was had opened those accounts.

## Bars that lie in other entries

A lock's duration, a password's age limit, a nested disabled role and a class of service all lie in entries that may come
after the accounts, while threads store each entry as they read it.

| Option | Verdict |
|---|---|
| Hold back the accounts in doubt | With a password policy that is every account. |
| Always read the file twice | No pipes, and every import pays. |
| **Guess from the first block, and start again if a later policy appears** | The import already did this for the base DN. A late policy costs a survey and a second start, and refuses a pipe. |

We first meant to refuse any class of service that sets `nsAccountLock`, other than the one behind disabled roles. But FreeIPA
locks its staged users with a pointer, so pointers and classic ones are followed, and only indirect ones are refused.

## The cost

500,000 small entries on four cores of a busy machine, in seconds of processor time, two runs each:

| Build | No account state | `pwdChangedTime` on each entry |
|---|---|---|
| Every family's rules on any entry with a sign | 17.4, 17.6 | 21.9, 21.1 (no policy in the file) |
| Only the families whose signs it has | 14.8, 13.8 | 16.7, 16.7 (with a policy that has `pwdMaxAge`) |

Compare along a row: the machine's load differed between the rows. With no such policy, `pwdChangedTime` is no longer a sign at all.

## Hiding

A list of sensitive names cannot know a customer's schema, so everything that is not built in is hidden, by one rule that
the operator thins out. Secrets stay out of that rule, or it would take them from the password readers.

Our own export must import to the same directory, also after an administrator has enabled an account whose
`userAccountControl` still says otherwise. It is known by its top entry, which has both an `entryUUID` and a SID in text, and is not translated.

An `aci` is translated only where a read rule says the same. Treating every denial as a denial to all was the safer-looking
choice, but one that refuses a network or plain connections at the base would then hide the whole directory.

## Two definitions with one OID

Entries store attributes by name, so the loser of an OID needs nothing but another number. It gets one that is derived from its
name, alike on every server. Only listing it would have left saved values unsearchable until someone looked.
