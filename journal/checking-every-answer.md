# Checking every answer without a copy of the directory

## The problem

A load of 200,000 reads a second comes from many processes on many machines, against up to 40M entries, while other
processes reset the very passwords that are being tried. Every answer must be judged right or wrong on the spot, and
the generator must cost less than the server that it measures.

## Entries as functions

An entry is computed from (seed, number). Groups were the hard part, because both "who is in this group" (the export)
and "which groups hold this user" (a sign-in) must be cheap. Each layer of groups is an affine permutation of the users,
cut into Pareto-sized ranges. The only table is the list of cuts: about 5 MB at 40M entries.

An answer is compared by adding a hash of each (attribute, value) received and subtracting one for each expected. That
ignores order, which servers are free to choose, and allocates nothing.

## Knowing the password

Options, all weighed on paper:

| Option | Why not |
|---|---|
| Sign in only as users that nobody resets | Never exercises the case that matters: a cached credential after a reset. |
| Reset to the same password with a new salt | A server that ignored the reset would pass. |
| Each process remembers the passwords that it set | Other processes cannot sign in as those users, and a second run needs a fresh import. |
| **The entry names its password's version** | Chosen. |

A reset replaces `userPassword` and `description: credential V` in one modify, and the password is `pw-UID-V`. A sign-in
reads V and binds. If the bind is refused, it reads again: a different V means that a reset came between, and the same V
is a wrong answer. This needs no shared state, and also tests that a modify is atomic between the search and bind paths.
V is the sender's clock, so versions also rise from one run to the next.

## Unknown outcomes

A write that times out may be stamped much later: a paused server finds it in its socket buffer on waking. It can then
beat writes that the same session saved in the meantime, and that is no fault. So "the last saved value or any *later*
unknown one" would raise false alarms. The checkers allow *any* unknown write's value at the end, and draw no conclusion
from reading one. A refused write is sent again under a new version or name, so that one which took effect shows.

Each key has one writing session, which makes the expected final value plain and the check linear. The price is that the
shift change has no write conflicts. The simulator and the system tests cover those.

## Knowing when to compare

Comparing until equal would read every replica many times. Session tokens would work only on Ratchet. A marker entry on
each server works on anything that replicates each origin's changes in order, and also proves that each takes writes.

## What the tests of the checker found

- The SDK's in-memory server refused 2 right passwords in a three-second run: its salted encoder shares one
  `MessageDigest` between threads without a lock.
- The first `SessionClient` sent a read twice after a failover. It reused the SDK's request object, which keeps a queue
  of responses, and apparently took a "connection closed" left over from the dead server as the next one's answer.
  Each attempt now has its own copy, and the repeat is gone.
