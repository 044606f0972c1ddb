# A lockout loses to a permanent lock

**Status:** partly replaced by [A lockout is kept apart from the permanent lock](lockouts-apart.md).

## The problem
`pwdAccountLockedTime` holds two things: the server's timed lockout, and the administrator's permanent lock, `000001010000Z`.
In 0.3.0 the later write won. Two scripts showed what follows. A password change that was still hashing erased a
permanent lock that had been saved meanwhile. And across a partition, three wrong passwords replaced a leaver's lock
with a lockout, after which the leaver signed in.

These are two faults. The first is a decision made on an entry that is 20 ms old. The second is the merge rule.

## Deciding inside the write
A modify's guard now gets the entry as the sequencer finds it, the unapplied tail included (`WriteGuard.amend`). The lockout,
its lifting, the help desk's limits and the standing of a user who changes their own entry are all decided there.

## The merge rule
Only the last option was built. The others failed on paper.

| Option | Why not |
|---|---|
| Keep lockouts in an attribute of their own | Tools read and delete `pwdAccountLockedTime`, so it would have to be derived, in filters too. Servers of 0.3.0 would not see the lockouts during an upgrade. |
| Set a second "barred" flag beside a permanent lock | The account stays barred, but shows a timed lockout or nothing. An administrator cannot see why it is refused. |
| Let the permanent value win in the store's merge | An unlock has to beat the lock that it saw, and a lockout must not. That takes two stamps for one attribute, and a new format. |
| Give the permanent lock a huge version | A change has one version. A password that is set in the same modify would win against the clock for ever. |
| Void a lockout that is older than `pwdChangedTime` | Some tools lock an account with an old date under `pwdLockoutDuration: 0`. Those accounts would open. |
| **Give lockouts a small version** | Chosen. |

A version is normally max(seen + 1, clock). A change that only sets or lifts a lockout takes seen + 1. The merge is still
"highest stamp wins", so it does not depend on order, and 0.3.0 applies it to the same result. A permanent lock takes at least
seen + 1,000, so that it also wins from a server whose clock was set back by a revert. With the small version taken out, 6 of the 10
tests in `BarredAccountTest` fail.

The price is that a reset, which needs the clock for the password, lifts a lockout in a second change. The client waits
for both. Between concurrent lockouts and lifts, the longer chain won and then the later one. We thought that harmless, but it [erased a later lockout](bugs/earlier-unlock-erases-later-lockout.md), so they now keep the version that they saw.
A server that still runs 0.3.0 stamps its lockouts with the clock, so the rule holds once all are upgraded.
From format 2 on, the lift now [rides in the same change](bugs/reset-and-lift-are-two-changes.md).

## Lockouts that cannot be saved
A lockout stays in memory until it is saved, with a retry each second. It is dropped when it expires, when its password is
replaced, or when anyone writes the lock, so that a late save does not undo an unlock. It does not survive a restart before
the save. Someone who can restart a cut-off server gains one more round of guesses, as they would by asking another server.

## Open connections
A connection remembers the stored value that it matched, and each request asks whether the account still holds it and is not
barred. Closing connections from the write path was the alternative. It needs a list of connections by account and a hook in every way
that a change arrives, and it misses `pwdEndTime`. Asking needs neither: the answer is kept until the store's table of touched
entries says that the account may have changed, or for 250 ms.

A withdrawn connection gets an error, and is not treated as anonymous. Otherwise SSSD would take "no such user" at its word.
