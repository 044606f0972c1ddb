# One route to the owner

**Status:** partly replaced by [One route for writes](one-route-for-writes.md).

LDAP, the console, the commands and sign-ins of grace each decided for themselves whether a write needs the owner. Only LDAP's rule was whole. Now `OwnerRoute` decides for all.

| A write with | Goes to the owner | If that is out of reach |
|---|---|---|
| An assertion or a counter | Always | It is refused |
| A unique value, a one-time code, a sign-in of grace, or a delete and add of any value | While it is in reach | The server makes it by itself |
| None of these | Never | |

## Options

- **Turn each command's write into an LDAP request.** An undelete, a renumbering and a copy that keeps its `entryUUID` have none, and the history would lose the operator's name. It remains only for a console's counter in a cluster that is not yet upgraded, whose owner may read nothing else.
- **Reserve the value at the owner, and write locally.** A reservation needs an end, and so a timer. Not built.
- **Give such writes a form of their own,** `ServerWrite`. This was chosen. Its first byte is one that no LDAP operation has, so it travels in the same message.

## Details

- A copy's deletes and adds are a difference between two states, and no condition. Sending them to the owner would stop `follow` and `recover` in a cut, so a copy goes there only for a unique value.
- "This entry is unchanged" rests on `uSNChanged`, which each server has for itself. The owner gets a digest of the entry's name and values instead.
- A swap of text goes to the owner to get one order, but it is no condition for the merge. Were it placed directly after the value that it read, an earlier replace from beyond a cut would erase every editor's later change.
- A change of password looks like a swap. Its delete is a proof, and costs a hash. One server would do all that hashing for the cluster, so it stays with the client's server.

## Cost

A swap now takes a trip to the owner and its wave. The first one after the owner goes out of reach waits for 10 s. Neither was timed.
