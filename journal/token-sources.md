# A token for VMware, Hyper-V and libvirt

## The problem

VMware and Hyper-V had no source. On libvirt, `<genid/>` stayed the same over a restored disk. And two things made a plain power cut
look like a revert: libvirt's return to the original ID, and VMClock's marker, which begins again at each boot.

The trials used the set-up of real-guest.md, with QEMU 10.0, libvirt 11.3, and Linux 6.12 and 7.3. The two outside servers were
frozen for the first 10 to 15 s after each load of memory, so that only the token could give it away. As a control, `loadvm` under an unchanged ID gave
six stale answers. Every revert that changed the token gave none. docs/token.md lists them.

## The ACPI generation ID

The ID lies in guest memory, at an address that an ACPI method computes. The kernel's driver uses it only to reseed its randomness.

| Option | Verdict |
|---|---|
| The driver's uevent | As far as we know, only Linux 6.8 sends it. Not tried. |
| The driver's line in the kernel log | Needs no module. But it says nothing after a boot from a restored disk, so every start would have to be suspect, and a site that lost power would wait for the voters. |
| `/dev/mem` | No program can run the ACPI method to learn the address, Secure Boot closes the device, and a network service should not hold it. Not built. |
| **A module of 70 lines** | The value itself, right from the first instruction after a resume, and comparable across boots. It costs DKMS and the kernel's headers in the guest. |

We expected the log line also to come too late, since a worker thread writes it while programs already run. We could not show that.
Two shell loops polled the module's file over eight resumes, and the line came first each time, by 57 to 166 ms. The loops
are slow under emulation, so this does not rule the race out.

## libvirt

| Option | Verdict |
|---|---|
| `<genid/>` | Misses a restored disk. Over two reverts and a power cut it went d007…, 9610…, 576e…, and back to d007…. |
| A new ID at every start | Safe and simple, but then every power cut is a revert. It remains what the hook does for block devices. |
| A hook that rewrites the ID | A start hook can neither change the domain nor call libvirt. |
| **A hook that keeps a file, which QEMU passes to the guest** | The guest reads it through the device each time, so a resumed guest sees the new one. |

The hook notes each disk's change time when the guest stops, and compares it at the start. That alone misses a revert of a running
guest, where libvirt stops QEMU and starts it again on an untouched file. There libvirt does make a new genid, so a genid that the hook has
never seen changes the token too, and the return of the original does not. After a host's power cut no stop is on record. The token
then stays if no disk has changed since the host's boot.

## VMClock's marker

After three loads of one snapshot the marker was 2, and after a power cut 1. The value now carries the kernel's boot ID, and a
start compares markers only if the boot IDs agree. Leaving the marker out of the stored token was simpler, but would miss a
`loadvm` to a moment when the server was stopped.

## Under emulation

The crash in freshly compiled code that real-guest.md describes came back in one start, again on two virtual CPUs. One boot hung
before it had mounted its disk, and that series of trials was begun again.

## Later: all trials with real guests, as of 0.6.0

The guest was Debian 13 with OpenJDK 25, under QEMU in software emulation. It ran the Debian package under systemd, with
two more servers outside it. After each snapshot, one entry was deleted and another added through the guest. A client then
asked it for both. "Caught up first" means that it showed nothing old, took a new invocation ID and had both writes.

| `token =` | QEMU | Linux | The host | The server |
|---|---|---|---|---|
| `acpi` | 10.0 | 6.12 | Cut the power, and kept the ID | Kept its invocation ID |
| `acpi` | 10.0 | 6.12 | Put back the disk, and booted it with a new ID | Caught up first |
| `acpi` | 10.0 | 6.12 | Loaded disk and memory in a new process with a new ID | Caught up first |
| `acpi,vmclock` | 10.0 | 7.3 | Ran `loadvm`, three times from one snapshot | Caught up first |
| `acpi,vmclock` | 10.0 | 7.3 | Then cut the power | Kept its invocation ID |
| `libvirt` (11.3) | 10.0 | 6.12 | Reverted to a running snapshot, twice | Caught up first |
| `libvirt` (11.3) | 10.0 | 6.12 | Then cut the guest's power | Kept its invocation ID |
| `libvirt` (11.3) | 10.0 | 6.12 | Reverted to a powered-off snapshot | Caught up first |
| `libvirt` (11.3) | 10.0 | 6.12 | Copied an old image over the disk | Caught up first |
| `qemu` | 11.1 | 7.3 | Powered the guest off and on, with the same ID | Kept its invocation ID |
| `qemu` | 11.1 | 7.3 | Put back the disk, or disk and memory, with a new ID | Caught up first |
| `qemu` | 11.1 | 7.3 | Ran `loadvm` | **Showed the deleted entry** until it heard from a peer |
| `file:` over 9p | 11.1 | 7.3 | Paused the guest, replaced the file, and resumed it | Took a new invocation ID |

The tests also rewrite a `file:` token under running, paused and stopped servers. VMClock's generation counter has been
read only from a file with the documented layout, and the libvirt hook has met a host's power cut only in a test.

VMware, Hyper-V and Proxmox have only been read about. `vmware` has run only against a stand-in for VMware's library, and `auto` only on folders that are laid out like each guest.
Also not tried: KVM, Firecracker, virtiofs, Secure Boot, live migration, and libvirt under AppArmor or
SELinux. A read of `qemu`, `libvirt` or `vmware` leaves the guest and takes a lock, and what that costs at full load has
not been measured. A read of `acpi` stays in the guest.

### What VMClock's numbers mean

| Hypervisor | Field read | Changes when |
|---|---|---|
| One with the generation counter, such as Firecracker | That counter | A snapshot is resumed |
| Any other, such as QEMU | The disruption marker | Saved memory is loaded, so a live migration also gives the server a new invocation ID |

Both numbers begin again at each boot, so a server compares them only within one boot of the guest. It therefore misses
a `loadvm` to a snapshot that was taken after a boot but before the server's first start.

All clones of one snapshot see the same number, and so does each load of it. The number only signals a change, and
the new identity does not depend on it alone.
