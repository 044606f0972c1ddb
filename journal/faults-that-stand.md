# Faults from our own records that stand

**Status:** partly replaced by [Guesses count on all servers](shared-guesses.md).

A model went through the faults of 0.4.0 that had been read or admitted, and had no test. Those that were fixed have pages in [bugs/](bugs/). These were not.
A name in brackets is a [script](../testing/known-issues/README.md) that shows the fault on real servers. Without one, the fault was only read again.

## A restarted first server never founds the cluster

0.7.0 built [the ticket](founding-ticket.md), which fixes the restart. This is how it stood before.

A first server that may be a copy must not found, and with `token = none` every restart may be one.
[Founding again](founding-again.md) has three options. Three more were weighed, and none was built.

| Option | Why not |
|---|---|
| Store nothing until the second server comes, so that a restart looks like the first start. | So would a revert to a snapshot from that time. It would found a second cluster under the first one's credentials. |
| Found once every server in `peers` has answered with an empty disk. | The cluster may live on in servers that the list does not name. |
| Keep a single-use ticket in memory, outside the disk, and use it up when founding. | Sound, but only for a restart within one boot. It would be a second kind of token, and a reboot, a move or a `chown` would still need the command. |

No entry is lost. The log names `init --keep-entries`, which takes seconds.

## The others

| Fault | What was found | Why it stands |
|---|---|---|
| A large backlog converges late. [`large-backlog-converges-late`] | The script gives three servers one core, and 2M changes. A trial with 7M in two sites took 220 s to set up on three cores, which is too long for the tests. | The time grows with the backlog. [Healing in bulk](healing-in-bulk.md) has what was tried. |
| A sweep does not check for free space. | It does now, by `StagingRoom`, and `OldSnapshotTest` shows it. | Fixed with [sweeping](sweeping.md). |
| Vacated names, the delete IDs of format 1, roster addresses and retired runs are never freed. | 100,000 retired runs take [3.8 MB](retired-runs.md). The others were not measured. | They cost space, and no right answer. Each lets a server recognise a late change or an old disk, so freeing one needs proof that no snapshot can return. |
| The JVM crashed at a start in an emulated guest. | Not tried again. | It was in [freshly compiled code under software emulation](real-guest.md), and did not recur there. |
| A copy has no byte budget. | A source gives only a few at a time, all from one nice thread. | The budget [was removed](seeding-speed.md) because it set the time to rejoin. No value suits both a gigabit link and a fast disk. |
| The administrator and readers are never locked out, and `pwdMinLength` is 1. | | The manual promises all three. Anyone could otherwise lock out every application. |
| Passwords go to other servers of the site, and fingerprints stay in memory. | `password-checks = local` stops the first. | Only a holder of the cluster secret or of a memory image gains, and either has every hash already. [The trade](argon2-roofline.md) is unchanged. |
| A rotation trusts the old secret. It was [narrowed later](bugs/rotation-gives-the-secret-to-a-holder-of-the-old-one.md). | A server with no data and a copy of the old secret took the ports of one that was down. It never joined, and got the new secret. | It is all that tells a server from an impostor, so no message can do better. [A key for each server](rotating-the-secret.md) could be enrolled with it too. `secret step` lets the hosts carry the new secret instead. |
| A removed server keeps `ldap.key`. [`removed-server-keeps-the-key-for-clients`] | | Nothing can take a file from a host that is gone. `ratchet certificate` can start a new authority. |
| An import drops most access rules, its passwords stop expiring, and clear text becomes `{SSHA512}`. [`import-drops-an-access-rule`] | | Other servers' rules have no exact form here, and [a guess](what-an-import-bars.md) hides too much or too little. Argon2id for 40M entries would take days of processor time. |
| A large tree delete shows half done. [`large-tree-delete-shows-half-done`] | | One change [has to fit the heap](bounds-in-bytes.md) of every server. |
| A split site, and two servers after a revert that nothing detects, sign in deleted users. [`split-site-signs-in-deleted-users`, `unseen-revert-signs-in-deleted-users`] | | The manual promises that each part of a split goes on answering. The reverted servers cannot tell their start from one after a power cut. |
