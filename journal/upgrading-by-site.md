# An upgrade goes a site at a time

**Status:** partly replaced by [Running beside one release](one-release-back.md).

The leases of format 4 share no message with those of format 3.

| Option | Finding |
|---|---|
| Both protocols in a mixed site | Not built. It would keep all the code that the new leases replace, and its wrong answers. |
| Refuse old mates, and let each upgraded server open | Not enough. It would found a list of its own, and the old mates would go on answering through the other sites without its writes. |
| **Refuse old mates, and open only when every server of the site has answered** | Built. Only an upgraded mate can answer. Once the site has a list, the usual gate applies. |

The cost is that a dead server must be started or removed before its site is upgraded. An old server that is *added* to an upgraded site while other sites are
still old can open through those, and nothing in the new version can stop it.

## Older disks

Only formats 3 and 4 have writers, so an older disk is raised to 3. The first idea was to raise it as the run is named. But a disk of format 1 must not sweep,
since its peers kept no note of what they purged, and only its format says so. It is therefore raised when the gate has its answers, which is still before any client's write.

The rehearsal upgrades two sites of two under load. It took 103 s on ten busy cores, and no sign-in failed.
