# An encrypted volume

## The problem

A copy of a server's disk gives up every hash and the cluster secret, and snapshots are what this product invites people to take. Whatever protects them must still let a revert and a clone open with no operator.

The losing options were weighed on paper, and not built.

| Option | Verdict |
|---|---|
| Encrypt in the store | No. The journal, layers, history, audit log and scratch files would each need it, on the paths that are timed, and the key would still have to come from outside. |
| Encrypt the whole system disk | It works beside this, but needs the network in the initial RAM disk and a special image. A playbook cannot add it. |
| **A second disk with LUKS and Clevis** | Chosen. The servers' code does not change. |

## Details that had a choice

- **One unit, and no crypttab or fstab.** A mount's job gives up after 90 s, and the server that needs it then stays down until someone starts it. The unit asks until Tang answers.
- **Bind mounts keep the usual paths,** so no setting, command or page of the manual changes.
- **The device is named by its path.** A snapshot that is attached for a look has the same label and UUID, and opening that one would be a revert that no token sees.
- **`/var/tmp` is not on the volume.** Every service with `PrivateTmp` would then wait for Tang, the network's own among them. The launcher sets `TMPDIR` instead.
- **The recovery key is in the last slot.** `cryptsetup` tries slots in order, and that one costs two seconds of Argon2, which every revert would have paid.
- **Ansible writes each task and each copied file to the user's home first.** So the recovery key goes through a pipe, and later files through the volume's own `tmp`.
- **A machine that has had credentials is refused.** Moving the files would leave their blocks on the plain disk, and in its snapshots.

## The trial

`testing/guest/encrypted-volume` runs Debian 13 guests in QEMU's software emulation, with Debian's cryptsetup, Clevis and Tang, and swtpm. It shows behaviour and no speed.

**Its search of the disks found the recovery key in plain text.** Ansible logs each task's arguments to the host's journal, standard input included. We had thought only of its temporary files. The task now has `no_log`.
Nothing else turned up: no line of the cluster secret or of a private key, no password, and no entry's name.

The trial took 40 minutes on two shared cores, and went on by hand after that find, so the script has not yet run from end to end. With `no_log`, only the task's second run was tried, and it left no key in the journal.
Both guests opened their volumes after a power cut, the one with Tang only once Tang was back. A revert and a clone of that one opened, took new invocation IDs and had the later write. The other's disks stayed locked with another TPM.
