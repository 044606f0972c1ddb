"""After a loss of all disks, s1 gets s0's backup with `ratchet restore`, and the other two
are empty. The machines are snapshotted before they start (btrfs, which keeps inodes as
a VM's snapshot does). They run, and a leaver is deleted. Later the host reverts all
three to those snapshots, with new tokens. It needs root and btrfs-progs.

Expected: every server is reverted and has a new token, so all stay closed until
`ratchet reopen`. So it is in the control, whose snapshots are from after the start.

Now (and 0.6.0): all open on each other's word, and sign the leaver in.

Cause: the note that `restore` leaves names only an inode and a ctime, which a snapshot
keeps, and no token, address or ticket. So Suspicion.atStart makes each start from that
snapshot REPLACED and never REVERTED, and GateRule.isAllReverted is false. `init`,
`fork` and `restore --whole` got a ticket for this; a plain `restore` did not.
"""

from kit.base import DELETE, FAULT, Stop, case, check, person, until, user
from kit.restores import backup, done, run
from kit.reverts import btrfs, configure, launch, lean_lab, new_token, on


@case
def main():
    leaver = user("leaver")
    with btrfs() as disk, lean_lab(3, entries=[person("ann"), person("leaver")]) as lab:
        lab.settle()
        file = backup(lab)
        lab.kill(*lab.ports)
        take = lambda: [
            run("btrfs", "subvolume", "snapshot", disk / name, disk / f"{name}-image")
            for name in lab.ports
        ]
        for name in lab.ports:
            run("btrfs", "subvolume", "create", disk / name)
            configure(lab, name, "data", disk / name / "data")
        done(on(lab, "s1", "restore", file))
        if FAULT:
            take()
        launch(lab, *lab.ports)
        lab.settle()
        if not FAULT:
            take()
        lab.admin().must(DELETE(leaver))
        lab.settle()

        lab.kill(*lab.ports)
        for name in lab.ports:
            run("btrfs", "subvolume", "delete", disk / name)
            run("btrfs", "subvolume", "snapshot", disk / f"{name}-image", disk / name)
            new_token(lab, name)
        launch(lab, *lab.ports)
        until(
            lambda: all(lab.signs_in(name, leaver) == 0 for name in lab.ports), 25, 0.3
        )
        wrong = [name for name in lab.ports if lab.signs_in(name, leaver) == 0]
        check(not wrong, "the deleted user signs in, with no word from an operator")
        if not all(map(lab.pid, lab.ports)):
            raise Stop("a server's process ended")
    return f"{len(wrong)} of 3 reverted servers sign in the deleted user"
