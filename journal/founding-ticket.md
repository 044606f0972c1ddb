# A ticket to found the cluster once

**Problem.** `init`, `restore --whole` and `fork` each leave a disk that founds a cluster. That disk held no token and no address, so every snapshot of it could found the cluster again, under the same credentials.
`init` is often not told the server's settings, and under the package it ran before anything had let its user read the token.

**Options.** Only the last was built. The others fail on reasoning, and nothing was measured.

| Option | Why not |
|---|---|
| Require the settings, and store the token and the address. | Every script that calls `init` would break. With `token = none`, a revert would still found again. |
| Store the boot's ID. | It sees a reverted virtual machine, but not a volume that is rolled back under a running one. |
| Let `init` leave a ticket in memory, which the first start uses up. | `init` in one container and `serve` in another share no memory, so a plain first start would fail. |
| Note the founding among the credentials. | A snapshot of the machine takes the credentials back too. |
| **Store all that is known of the machine on the disk, and note the ticket's use outside it.** | Chosen. |

**How it works.** The file `ticket` holds a random name, the boot's ID, each token source that could be read, and the address if the settings were known.
A start may use it only if no source has changed, and either the boot is the same or a source outlasts boots. Sources are compared by name, because `auto` may find more at the start than it did for `init`.

The start then writes its address into a note in `/dev/shm`, and into one among the credentials. Founding empties both. A start that finds any other content is a copy, and joins like any reverted server.
The note in memory survives every revert of a disk within one boot. The other is for containers, which get new memory without a new boot.

A start that finds its own address in memory knows that nobody has founded since. So a first server may now restart with `token = none`. The note among the credentials does not prove that, since it may have been reverted.

**Cost.** After a reboot between the command and the first start, a server with no lasting token no longer founds. Nothing tells that reboot from a revert. `init --keep-entries`, or the same restore or fork, makes a new ticket.
Each founding leaves two empty files. The package now opens the token's devices when it is installed, and not only at a start.

**What is left.** If the command could read no token, a memory snapshot from before the first start is missed. So is a container whose data and credentials are both reverted. A first disk that 0.6.0 made has no ticket, and founds as it did.
A move or a `chown` still needs the command: two containers with copies of one disk might share no note.
