# Judging a write by its effects

## The problem

The checks of 0.4.0 looked at a request's form: its modifications, its top entry, and the kinds of change to `userPassword`. Tests got the same effects in other forms,
through a value in a new name, an entry below a renamed one, a deleted group, or a second password. `recover` and `follow` skipped the checks altogether.

## The design

**One guard.** Every write that the server does not make by itself passes `WriteAccess`, which sees the entries as the ordered write finds them. It turns a rename into the values
that it adds and removes, takes a group's delete for a change of its members, and looks below a renamed entry. `MoveCheck` compares what the rules say before and after a move.
A copied write has the same guard, without the password policy.

**Passwords.** `PasswordEffect` works out which passwords a modify keeps and which it sets. A forced change ends only if it sets one and keeps none. `pwdChangedTime` dates the oldest
password, as other programs expect, and at format 3 the secret `ratchetPasswordTime` dates each younger one.

**Lockouts.** A guess counts from its arrival. At format 3 a lockout stores its end, so that no later policy brings it back.

**Sessions.** A console session keeps the versions of the values that its right rests on. Versions never go back, so a right that was taken and given back shows without any watcher.

No other design was built, and none of this was timed.

## Limits that stay

Four more stood here, and were fixed later: [the help desk's resets](bugs/help-desk-reads-what-a-rule-hides.md), [a lockout against a reset](bugs/lockout-outlasts-a-later-reset.md),
[connections after a bar](bugs/connection-outlasts-a-bar.md) and [counts](bugs/count-shows-hidden-entries.md).

| Limit | Why |
|---|---|
| Each server counts guesses by itself, and never locks out the administrator or a reader. | A sign-in must not wait for a write, and locking those accounts would let anyone stop every application. Each guess at an Argon2id password still costs a hash. |
| Passwords go to other servers of the site, and fingerprints stay in memory. | Only a holder of the cluster secret or of a memory image gains by it. [The trade](argon2-roofline.md) is unchanged. |
| Rotation trusts the old secret, the audit log is not synced, and an import drops most access rules. | Not worked on here. |
| Names show through the policy control, hash queues and DN values. | The manual says each. None shows a hidden attribute, or admits anyone without the present password. |

## The leads on access

Each was read again against the code. All had been fixed, and have a test.

| Lead | Test |
|---|---|
| Guesses that get busy (51) never count. | `LockoutTest.aRememberedPasswordDoesNotOvertakeTheGuessesBeforeIt` |
| A mover pulls entries into a deeper rule's scope. | `WriteEffectsTest.aMoveDoesNotShowTheMoverMore` |
| A valid `pwdEndTime` bars at once. | `PasswordStateTest.everyValidEndTimeIsRead` |
| An administrator sends their own password as a hash. | `PasswordStateTest.anAdministratorsOwnPasswordMeetsThePolicy` |
| A second password from the help desk forces no change. | `PasswordStateTest.aSecondPasswordFromTheHelpDeskForcesAChange` |
| Who Am I succeeds for a disabled account. | `AuditedRefusalTest.whoAmIEndsWithTheSignIn` |
| `recover` drops a lockout's lift. | `LockoutTest.aCopyThatLiftsALockoutBesideOtherEditsDoesLiftIt` |
