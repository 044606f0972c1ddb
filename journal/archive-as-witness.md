# The archive as a witness

## The problem

If a storage array puts back every server's disk, no token changes. The disks are then exactly those of a power cut, and no question among the servers can tell the two apart.
The [archive](archive.md) lies elsewhere and has the later writes, but it only reported the loss, ten seconds after deleted users could sign in again.

The options below were weighed on paper. Only the chosen ones were built.

## Who calls

| Option | Verdict |
|---|---|
| The gate calls the archive | No. The archive would need a port, a certificate and an address in every ledger, and an old disk has an old address. |
| **The archive calls the admin ports** | Chosen. It has that way already. A mark in the ledger tells a gate that a call is due. |

It calls only once no server has heard every site for 2 s. Until then a closed server can reach a running one, so an ordinary revert never meets the archive. The gate's only new work is to look up three marks.
The archive now says `In step` only when the cluster has the mark. Otherwise a snapshot taken right after those words would not have asked.

## What "they all lack" means

| Option | Verdict |
|---|---|
| Each server must hold all that the archive has | No. After a power cut during a WAN cut, each site lacks what the other saved alone, and both would stay closed. |
| Each must hold its own site's part | No. A head names a run and no site, and an old ledger does not know the later runs. |
| **The archive intersects what they lack** | Chosen. Each must hold what no other was found to hold. At first nothing was asked if any server served, [which was wrong](bugs/restored-site-opens-because-another-serves.md). |
| **Each must also hold what it has held before** | Added. The intersection alone opens a restored site that is cut off, if another site still has its writes. |

The archive knows two things of what a server has held. While no server hears every site, it asks each serving one which heads it has, and keeps that in memory. Otherwise a change counts as held everywhere once two later questions have passed through every site, and the pieces record that.
We counted it after the first such question on paper. A power cut that takes the WAN too would then often close a site for the others' last milliseconds.

Answers count only within one epoch and one round of reopening. Otherwise the first server of a restore from the archive, which holds everything, would open the old disks beside it.
They must also be later than the start of the run that they speak for: a server that served a second ago may have been put back since. So the archive first asks who waits, then compares, and addresses its word to a run.

An archive that was stopped during a restore or a reopen holds what an operator has given up. The gate ignores its heads.

## The operator's word

A disk that goes on without saved writes uses their USNs again, so it needs a new invocation ID.

| Option | Verdict |
|---|---|
| Count as reverted as soon as the archive objects | No. After a true power cut under load, the first of three sites to boot lacks the other two's last writes. It would lose its IDs for nothing. |
| Mark the reopening, and then take new IDs | No. Each server would come back as a suspect with a mark of its own, and the fence would keep them all apart. |
| **Take the new ID at the `reopen`, and let its reason carry the word into the next run** | Chosen. That run is a suspect that an operator has accepted, as after a revert of all. |

A server that the command did not reach sees the new mark at its gate, and takes a new ID too. At first it also needed the archive's word, [which came too late](bugs/restored-disk-that-misses-the-reopen-keeps-its-id.md).
A `reopen` while the archive is out of reach marks nothing. Most often the power was cut and nothing is lost, and the archive then goes on without a gap. If something was lost, it reports that as before.

## An archive that acts as a person

A closed server has no entries that it could trust with a password, so such an archive was at first no witness.

| Option | Verdict |
|---|---|
| The ledger holds the hash of a key that the archive makes | No. Only the replica's thread can read that, so the port would have to take a stranger's large request before it knows the sender. |
| Derive the key from the password, or mask it with that | No. Whoever has the folder could then guess an administrator's password with no lockout. |
| **A pass that is made from the cluster secret** | Chosen. The archive fetches it while it is signed in, and keeps it in its folder. It opens only the witness's two routes. |

A rotation while the archive is stopped voids the pass, so a power cut before its return needs an operator. An administrator who has left keeps a pass until the next rotation.

## What it cannot do

- A folder that went back together with the disks objects to nothing. One that is empty, or older than the ledger's mark, [gives no word](bugs/empty-archive-opens-restored-disks.md). So a power cut just after the archive's folder was replaced needs an operator.
- A disk that went back by less than about two seconds, and is then cut off, may open without writes that another site holds.
- A site that restarts while it is cut off from all others and from the archive cannot know that they kept running. Before, it opened. Now it waits, which is the price of the rule.
