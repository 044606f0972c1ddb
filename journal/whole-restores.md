# Restoring the whole directory

**Status:** partly replaced by [One time for the cluster, and none for restores](one-time.md).

## Problem

A whole restore was the same backup unpacked on two servers. To the protocol that is two reverts, so any disk that had the later
changes brought them back: a removed server that booted deleted the restored user again. And pools granted after the backup were
free again.

## When an epoch begins

Only the last option was built.

- *By itself, when a restored server passes its gate having met only restored ones.* Three voters restored behind a partition look
  the same, and would throw away the other 317 servers' writes.
- *A hash of the backup, so that servers restored apart agree.* Going back to the same backup twice, which is how a failed restore
  is retried, would give one epoch to two histories.
- **`restore --whole` on one server, which founds the cluster again.** The command appends an `Epoch` record that clears the
  servers and voters, and the others seed from it. Nobody has to remove dead servers first. The command draws the epoch, not the
  first start, so that an image from between the two cannot begin a second one.

An old disk is refused at its `Hello`, and is never emptied by itself: one mistaken command must not erase the only copies of later
writes. A server that still serves the old epoch becomes suspect when it meets a serving one of a later epoch, since the writes
that it takes are doomed. At first that was not stored, so that stopping a mistaken restore would let the old cluster open again.
But a cut looks the same as a stopped restore. It is now stored with the identity, and `ratchet reopen` is the way back.
Epochs are ordered by time and not counted, because the later restore may be from the older backup.

## Which of two restores is later

Two restores that were made apart share nothing but clocks. One whose command ran an hour fast closed the servers of the next.

| Option | Verdict |
|---|---|
| Distrust an epoch that is dated in the future | Not built. It would lose to last year's epoch, and win again an hour later. |
| Date it by the median of its servers' join times | Not built. The date would rise with each new server, so an old epoch could overtake a newer one. And a restore that is started late would beat one that was made after it. |
| **Date it no later than its second earliest join, and after its backup's epoch** | Built (`EpochDate`). The date only falls, and with right clocks it never moves. |

The number still names the epoch, and the date travels beside it in the greeting. On five real servers, the two of the second restore now serve and the other three close.

**What is left.** A restore whose clock is behind, one of two servers whose founder's clock stays ahead, and a backup from before format 3.
So where both sides come from a restore, the status says that only clocks have ordered them, and to look at the entries first.

## Pools

Pools were drawn from all 999,000, so nothing in a backup said where later claims lay. With *k* pools in use from after the
backup and *n* from after the restore, *kn* / 999,000 are expected twice: one, for 1,000 of each.

Claims now come from the next 8,192 free pools. After *k* more claims the window has reached no further than the backup's first
8,192 + *k* free pools, so skipping 32,768 is certain for *k* up to 24,576: 50M numbers, or 23 restarts of all 320 servers. It costs
3.3% of the space for each restore. The window's width is a compromise. The 1,050 pools that 320 servers claim together meet
in about 12% of cases, and are drawn again.

Skipping alone would give two restores of one backup the same window, and make their repeats near certain. So the window also
moves to a random place, and two such windows overlap in about 2% of cases.

The window exposed a detail. A claim's pools were sorted and the lowest was used first. The lowest of 256 draws lies within about
32 pools of the window's start, so after a restore without an epoch the few pools really used would have met often. They are now
used in the order drawn.

## Removed servers

A removed server used to learn of its removal, take a new identity and rejoin. Now no link to it is kept. `readmit` writes a
departure that is not declared, at a higher version, which 0.3.0 already reads as an expired clone. The refusal names the version
of the removal, or a peer that had missed the readmission would close the server again.
