# Auditing power cuts, the feed and the stages of a catch-up

**Problem.** The audit killed processes, which keeps the page cache, so a missing `fsync` could not fail it. Nothing outside the
server's own tests had tried the change feed or an undelete under faults, or had struck a server in the middle of a sweep.

**Power cuts.** Options:

| Option | Verdict |
|---|---|
| Truncate files to the length at the last sync | It needs to know when the server synced, so it would share the server's assumptions. Not built. |
| Cut the power of a virtual machine | Not possible on one machine, and not at a chosen instant on many. |
| **Give each server an ext4 file system on a loop device, and shut that down with no flush** | Chosen. The kernel drops what was not synced, creates and renames included. It needs root. |

It does not tear a block or reorder writes inside the disk. The guarantees let a power cut cost a server its identity, so `kept_otherwise`
allows that for this fault alone.

**The feed.** Comparing the consumer's copy only at the end would miss most errors, because a cookie from another site makes the server send
everything again. Comparing it with one listing would raise false alarms under load. So the consumer lists the entries before and after each refresh.
No value is written twice, so an entry on which both listings agree did not change in between, and the copy must have it so.
Groups are left out, because a member can come and go.

**Stages.** The audit waits for a log line or a file, and then strikes. That is fragile: the probe for a bulk replay had gone blind when
table files got numbered names, and no check failed. Read the report's count of stages that were hit, after any change to those paths.

**A cut pair.** The guarantees now cover two servers of a site that reach all but each other. The checker needed no change: it judges a site again
after a barrier, so the fault passes one while the pair is still cut.

**Seeds.** New faults are drawn after the old ones, so a seed still gives the old ones in the same order.
