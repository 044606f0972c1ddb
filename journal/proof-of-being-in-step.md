# What proves that `follow` is in step

An operator switches on the words "In step", and the switch makes any loss final. The command used to say them when a probe was answered and no news came. But OpenLDAP and 389-ds keep their news in a queue that the answer overtakes, and 389-ds sends no news of a reload.

| Option | Finding |
|---|---|
| Wait for a longer silence | A line can be slower than any wait, and a reload is silent for good. |
| Write a marker on the old server, and wait for its news | Exact for a backlog, but the account only reads, and the server is read-only at the switch. |
| **OpenLDAP: read `contextCSN`, and wait for cookies that reach it for each server ID** | Built. The moment proved is that of the read. |
| **Active Directory: a finished poll** | It was already evidence. A `highestCommittedUSN` that falls now starts a comparison, since polls would skip the numbers that are used again. |
| 389-ds: `lastusn` or the retro changelog | Both need plug-ins that are off by default. Not tried. |
| Otherwise compare everything again, whenever the last proof is 4 s old | Built first, and removed. A comparison also *writes*: a tester showed that it lifted every lockout made in Ratchet within 4 s, and at once deleted what a mistaken `aci` hid. |
| **Otherwise list the server again, and name what differs from its last listing** | Built (`Relistings`), for up to 10,000 entries. It proves the moment at which it began, and touches no entry that has not changed there. |

**Costs.** A small 389-ds is listed every 4 s. A large one is never said to be in step, so the documented switch now ends with `follow --once` for every product. That also covers what no news can tell: a change made in Ratchet, and a right that was lost and given back.

## Absence is no proof either

News of a *change* says that the entry exists, so if it cannot be read it is hidden, or its delete is still in the queue. Only news of a delete, or a comparison, deletes. Both count against one limit.

| Window of the limit | Finding |
|---|---|
| One batch of news | A slow job passes under it. |
| One comparison and the news after it | Each new comparison would start the count again. |
| **Any 24 hours** | Built. The command keeps no state, so a restart starts it again. |

Two mistakes showed in the tests. The cluster's own `cn=admin` used up one delete, since no old server has it. And `FollowGroupsTest`'s random changes delete more than 20 entries, of which a varying number was counted, so it now gives `--max-deletes`. A real site with such turnover must do the same.

A third came from a tester: 25 entries that came and went while the command lagged were counted, and held back a real leaver. Only entries that were listed or passed on count now.

A comparison still cannot tell a hidden entry from a deleted one, and below the limit moves it to the recycle bin, from which the next comparison that sees it brings it back.
