# One route for writes

## The problem

The choice between this server and the owner lived in the LDAP module. Commands, pages and sign-ins lie below that module, so it handed them the route through two setters when its ports opened. Until then a command's write skipped the owner without a word, and a one-time code failed. A code's use was encoded as an LDAP request, only to be decoded again. And the route told "the owner is out of reach" from "the owner refused" by comparing messages.

## The options

| Where the route lives | Finding |
|---|---|
| In `write` | The owner needs the caller, the unique rules and the audit log, which are all above it. |
| In a module of its own, above `security` | A sign-in saves codes and grace through it, so `security` would again be handed its route. |
| **In `security`, built with it** | Nothing is handed down. |

| What the owner gets of a client's request | Finding |
|---|---|
| The parsed write | The front end would not be needed at the owner. But 0.7.0 sends LDAP bytes and expects read controls in the reply, so both forms would have to stay. |
| **The bytes as they came** | Nothing changes on the wire. The owner's front end reads them through `ClientRequests`, and hands the write back. |

## The result

`OwnerNeed` says, as a pure function, how much a write needs the owner, and after which miss it is made here. `Routed` is the outcome: made here, answered by the owner, or one of five misses. Only the sender can find a miss, so no type had to go on the wire.

A write that needs no owner still starts on its caller's thread. The others use the route's own threads, and no longer queue among long searches. No speed was measured.

Password Modify and a server's own chores, such as lockouts, have no condition and claim no unique value. They enter at the route's end.

`Security` had also held the checks of writes and the wording of binds. Those are now `CheckedWrites` and `Binds`.
