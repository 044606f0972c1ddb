# Following the old server

## The problem

An import is of one instant, so moving in meant a freeze of all writes from the export until the last client had moved.

## Choices

| Question | Choice | Why |
|---|---|---|
| In a server, or in a command? | A command | A server would need the old password in replicated state, and the servers would have to agree on who follows. That is a lot for a job of a few days. |
| Replay changes, or compare states? | Compare | RFC 4533 sends whole entries. Writing only what differs makes every step safe to repeat, so a refused entry can simply be tried again. |
| Keep the cookie? | No | It would have to be saved together with the refused entries, and be distrusted after any write or restore on our side. The price is a whole comparison after each lost connection. |

## Two traps

An account that may not read `userPassword` is sent entries without it, which looks exactly like the removal of every password. The command checks for that first.

A person who was deleted and added again after the export has the same DN and a new `entryUUID`. The first pass finds their groups equal, since the DN is.
It then deletes the old entry, which takes the memberships with it. So a pass that needed a second try is followed by another.

## News only says where to look

The first version believed three things: that a listing is complete, that the entry in a piece of news is current, and that no news means no change. Each was wrong against a real slapd.

| Question | Options | Choice |
|---|---|---|
| When is a comparison done? | Repeat until a pass changes nothing; or repeat only after what can mislead a pass | The second. On a server with steady writes, a pass of some minutes always changes something. What misleads is a renamed unit, a changed policy, and news of a parent just after the listing. |
| What does news carry? | Apply its entry; or read the entry again | Read again. Mixing the two let an old piece of news overwrite a newer reading. It costs a search for each change. |
| Values that name a renamed or deleted entry | Compare everything; ask the old server who still names it; or have the cluster say whom its write changed | The last: only the cluster is sure to have an index. `refint` works a moment later and tells no consumer, so those entries are read again after 2 and 30 s. |
| A dead connection | TCP keepalive; or a probe on the same connection | A probe, whose answer queues behind the news. So it also dates what has been taken. |
| Clear-text passwords | A salt that follows from the entry; or let the server compare | The server. The import's hashes have random salts already. |
| A group above the request limit | Raise the limit; or send parts | Parts, by a hash of each value's normal form, so that a part says what must be absent too. |

The route has a new name. A 0.4.0 server ignores fields that it does not know, and would have taken one part of a group for all of it.

A password can expire with no change to its entry. Each reading says when that will be, and the entry is read again then. Only the next day's are kept in memory, so everything is compared once a day.

Not solved: two accounts that swap their `uidNumber`s are listed as refused.
