# A cookie for any server

## The problem

Polling misses deletes, so provisioning missed leavers. RFC 4533 solves that, but its cookie must say what a client holds. Our USNs are each server's own,
and a revert uses them again.

## What the cookie holds

| Option | Verdict |
|---|---|
| A time, as in OpenLDAP | Not built. A change from a cut-off site arrives with an old time, and would be missed. |
| The whole vector, against each entry's stamps | Not built. It is exact, but has an entry for every run there has been, and no index finds entries by origin. |
| The invocation ID and a USN alone | Right, but each move behind a load balancer would send everything again. |
| **Those, a session token, and the issuer's position in up to 24 other journals** | Chosen. |

A position says "I hold all that this run's journal held up to here", so the server of that run can read it as one of its own USNs. A server that finds
no position starts from the import, which every server shares. All this is sound only if the server has everything that the client has seen. The
session token proves that, and without it a server that is behind would bring deleted entries back. After a whole restore it is never covered, so the client gets everything.

OpenLDAP does not treat a cookie as opaque. It keeps the newest change number of each server ID and builds a new cookie from those. So our bytes travel six at a
time in the counters of a dozen change numbers, under one rising time and a checksum.

Our first version sent no `entryCSN`, and a real consumer then ignored deletes without a word. It gives such an entry a number of its own, and deletes only entries
whose number the cookie has passed. Each entry now comes with the time at which it is sent.

## Finding the changes

There is no log of the feed's own, and the write path does nothing for it. Live entries come from the `uSNChanged` index, and deleted ones from the tombstones.
Three things change an entry without touching its record.

- **An ancestor's rename.** A changed entry whose name is not the one that it was added under has its subtree sent.
- **A conflict.** The cookie has a hash of the names that conflicts gave.
- **A membership.** Giving the member a new USN would add two index keys to every group edit in a catch-up. Instead a search that uses `memberOf` starts again after any group's change.

We do not know whether the client had an entry that no longer matches, so it is told of each as gone. That would show the timing of hidden entries' changes,
so one that is out of the caller's reach and has not moved is skipped.

## An idle OpenLDAP that fell behind

A slapd 2.5 consumer lacked entries that were seven minutes old, and had them a moment after we first searched it. A new read rule had ended its search with syncRefreshRequired.
It logs that and plans to search again at once, but does so only when a connection next wakes it: nothing happened for 10 s, and one `ldapwhoami` set it going. A standby that is
kept as the way back has no connections. Our test had missed it by polling the consumer.

Ending every such search with another error would have been simpler, but RFC 4533 gives this code for the purpose. So only a client whose cookie has OpenLDAP's own `rid` gets unavailable (52), which it retries.

## One run

python-ldap's consumer, 4,500 entries and four servers in two sites. After each visit its copy equalled a plain search.

| Visit | Entries sent |
|---|---|
| The first | 4,504 |
| Another site's server, after a tree delete of 4,500 | 1 |
| A third server, after the undelete | 4,501 |
| The fourth, and the first again | 0 |
| The first, after its disk was wiped. Nothing here had been imported. | 4,503 |
| After a heal that made a name conflict | 2 |

## Open: a child can overtake its parent's rename

On two starved cores, `FeedClientsTest` once left slapd with an OU under its old name and that OU's children under the new one, for the 90 s that it waited. `FeedRound` lists the changed entries first and
reads each as it sends it, so a rename in between gives a child its new name a round before its parent. We think that slapd then makes a placeholder parent, and cannot rename the real one onto it. That is from
reading our code; the run kept no trace. The likely cure is to send, before each entry, those of its ancestors that have changed since the round began. It is not built, and needs a test that renames in mid-round.
