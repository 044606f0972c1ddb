# The package and the token in a real guest

The systemd unit and the `qemu` and `vmclock` readers had only been checked against files. Putting them in a guest found
six faults, none of which a test on one machine could have shown.

## The set-up

Debian 13 from `debootstrap --variant=minbase`, with systemd, OpenJDK 25 and the backports kernel (7.3), made into a disk
with `mke2fs -d`. QEMU 11.1 in software emulation, with `-device vmgenid,guid=... -device vmclock` and a tap into a network
namespace that held two more servers. Those two ran release 0.1.0 throughout, so every trial also mixed versions. The guest
followed getting-started.md as `ldap1`. A start takes 20 to 40 s there, so the trials show behaviour and no speed.

Each trial added a user, took `savevm`, deleted that user and added another through the guest, reverted, and asked the
guest for both users and its invocation ID in a loop. docs/token.md has the results.

## loadvm, and VMClock's disruption marker

With `token = qemu`, the monitor's `loadvm` left the ID as it was. The guest showed the deleted user once, and closed its
port a second later when a peer knew more than it did. The docs had said "do not use loadvm", but that is the revert that
a QEMU user types first.

QEMU has a VMClock device, and we expected the `vmclock` reader to cover this. It could not have started: QEMU's page has
flags 0 and no generation counter, and the reader refused such a page. But the word at offset 16, the disruption marker,
went 1, 2, 3 over two loads. QEMU adds one to the value in the loaded memory, so it always differs from what the resumed
process remembers, also when one snapshot is loaded twice.

| Option | Result |
|---|---|
| Keep refusing a page with no counter | `vmclock` is of no use on QEMU, and `loadvm` stays outside the promises. |
| Always read marker and counter | Every live migration re-identifies, also where the counter tells the two apart. |
| **The counter if there is one, else the marker** | On QEMU a live migration costs one pass through the gate. `loadvm`, twice from one snapshot, showed nothing stale. |

## Under systemd

| Seen | Change |
|---|---|
| `token = qemu` failed with "Permission denied" until a drop-in was written by hand. | The unit opens both devices to the service's group. A udev rule would not load the modules in time for the start. |
| With that fault, `systemctl enable --now` exited 0 and the service restarted in a loop. | `Type=notify`. A `serve --check` before each start was the alternative, but it puts a second JVM start into the time from a revert to a saved write. Ready means "the replica runs", not "serving": the first server cannot serve until a later command starts the second. |
| The upgrade from 0.1.0 stopped at dpkg's conffile question, because one comment in the generated config had changed. | The config is no conffile; `postinst` copies it if there is none. |
| One start died with SIGSEGV in freshly compiled C1 code, and its report vanished with the private /tmp. | The working directory is /var/log/ratchet. The crash did not recur in any later start. We suspect the emulation of code patching on two virtual CPUs, but have not shown it. |
| The certificate from `init` names only the first hosts and ends after 820 days, with no way to renew it. | `ratchet certificate`, an alarm and an alert. |

We kept `Restart=on-failure` for wrong settings too, and removed the start limit: at a boot, a late token file or host name
looks just like one.

Two facts for the docs came up as well. QEMU refuses `savevm` while a 9p share is mounted. And the resumed guest's clock
was behind by the time since the snapshot, so an alert that compared the time of the new identity with Prometheus's clock
would miss any revert to a snapshot older than ten minutes. It now uses the server's own clock.

## CI on a bare system

On a minimal Debian 13, `.ci/run` installed its packages and then failed for want of `git`. With that added, it passed. The
Maven and npm packages came from a local copy, so their download was not part of the trial.

That run took 17.5 minutes on two cores that other work shared. Much of the processor time went to the optimising compiler
in JVMs that live for seconds. With the quick compiler alone, except for the simulator, and two modules at a time, ten modules
took 126 s instead of 151 s on two idle cores (one run each), and the whole took 13.8 minutes on the shared ones.
