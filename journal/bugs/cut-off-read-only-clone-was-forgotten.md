# A read-only clone that was cut off was forgotten

`user disable --wait` could say that every server barred a leaver while the clone of a read-only server still signed her in. `status` did not list that clone either.

**Cause.** Clones share one enrolment, and only a source's memory knew which of them existed. A restart of the source emptied it. The original still answered for the enrolment, so nothing looked missing.

Reading the command showed three more ways to the same answer:

- A full server that failed to list its followers counted as having none.
- The source forgot a follower after its own `offline-limit`, though the follower's could be longer.
- Followers were listed before the full servers had the change. One that began in between was missed.

**Fix.** Each address has a *permit* with an end, which is a value of the enrolment's entry. A follower answers only while its own copy shows its permit. That copy has only what a whole site shows, so the record is never behind the follower.
The command waits for the full servers, then asks each for the permits, and names any that does not answer.

| Option | Verdict |
|---|---|
| A file on each source | No. A revert of the source loses it. |
| A record that stays until an operator deletes it | No. Clones are thrown away with no command. |
| An entry for each clone | No. Two sources would make namesakes, and the enrolment would be no leaf. |
| **Values that merge, each with an end** | Chosen. With the default limit a follower costs one write in five and a half hours. |

**The cost in availability.** A new follower stays closed until its source can save a write. A longer `offline-limit` takes full effect only once the follower has a source again.
A clone that is thrown away is named for up to 78 hours.

Clones are told apart by their addresses, as full servers are. `read-only remove` is the operator's word that a server is gone, so it ends the record, and names those that are out of reach.

`PermitsTest`, `FollowerGateTest` and `ReadOnlyTest` pin it.
