# What a start must hear

**Status:** replaced by [The gate asks a group of the site](gate-asks-the-site.md).

## Problem

A plain start needed one answer. Two servers of five were off while 200 users were deleted, restarted while they reached only
each other, and signed in all 200. Yet a whole site that reboots with its WAN down must open, and nothing on its disks can show
that it is current.

## Options

Only the last was built. Each of the others has a history in `StartHistoriesTest`, or fails by counting.

| Rule | Why not |
|---|---|
| A majority of voters | A cut-off site has one voter at most. In a site of 20, three outdated voters would open each other. |
| Always most of the site | Every restart would pull from 12 servers instead of the few that it needs. |
| One peer that serves, or most of the site | The last server of a split site goes on serving, however stale. It is one equally stale peer. |
| **Two peers that serve, or most of the site, or most of the cluster** | Chosen. A usual restart has both its witnesses, and dials nobody else. |

Most of the cluster is for sites of one server. Three details each have a broken-rule proof:

- A suspect does not count toward "most". Its disk may be older than the starter's.
- "Most" does not do while a serving peer is in reach and has not been pulled to its tail. A round gives such a peer 2 s, which a
  large backlog outlasts.
- A suspect also needs an answer from another site. With two sites, three of five voters share one, so voters and witnesses
  together could all lie on one reverted host.

Clones under ten minutes old are not counted, or a site that had just discarded 30 could not reboot.

## Cost

When half or more of a site is down, and fewer than two servers serve anywhere in reach, a restarted server now stays closed.
In a cluster of four with two dead, that takes `ratchet remove`. The simulated operator was allowed that step, and no other.
