"""Three servers are snapshotted and backed up. A leaver is deleted, and 12,000 other
writes are saved. Each server is then reverted in turn, after `status --safe-to-revert`,
as in a maintenance night. Then one bit flips in a table of each. The operator follows
step 2 of "Damaged data", and restores the backup, which is a minute old, on s0.

Expected: the others copy it and add what their journals hold, so all serve, and no
write is lost.

Today: s1 and s2 refuse the copy every 5 s for good ("it lacks changes that are no
longer in this server's journal"), and s0 waits for them. All stay closed. The guide's
only further step, to start them empty, gives up every write since the backup. The
control saves 2,000 writes, so the reverted servers replay them.

Cause: a server that is 10,000 changes behind mounts layers, and its journal has only
the Mount. Graft.appendLacking cannot append one (lacksMount), although the layer files
lie sound beside the damaged table. By reading, a heal in bulk leaves the same on both
sides.
"""

from kit.base import (
    DELETE,
    FAULT,
    Stop,
    case,
    check,
    person,
    ratchet,
    temp,
    together,
    until,
    user,
)
from kit.layers import backlog, mounts
from kit.restores import advice, backup, done, empty, flip, has, state
from kit.sites import small_lab


@case
def main():
    people = [person(f"p{n}") for n in range(200)]
    with small_lab(3, entries=people + [person("leaver")]) as lab:
        lab.settle()
        servers = list(lab.ports)
        together(lambda name: lab("snapshot", name, "weekly"), servers)
        file = backup(lab)
        lab.admin().must(DELETE(user("leaver")))
        backlog(lab, "s0", [dn for dn, _ in people], 12_000 if FAULT else 2_000)
        for name in servers:
            done(lab.command("status", "--safe-to-revert", name, "--wait", 60))
            lab("revert", name, "weekly")
            lab.settle()
        print("mounts:", [mounts(lab, name) for name in servers])
        lab("stop", *servers)
        for name in servers:
            flip(max((state(lab, name) / "entries").glob("*.sst")), 40)
        lab("start", *servers)
        together(
            lambda name: until(lambda: lab.serves(name) or "damaged" in lab.log(name))
            and lab.command("backup", temp(), "--server", name),
            servers,
        )  # reads every table
        if not until(
            lambda: all("the damaged files stay" in lab.log(name) for name in servers)
        ):
            raise Stop("not every server found its damage")
        lab("stop", "s0")
        empty(lab, "s0")
        done(ratchet("restore", file, "--config", lab.dir / "s0/ratchet.conf"))
        lab("start", "s0")
        check(
            until(lambda: all(map(lab.serves, servers)), 40),
            "the servers stay closed: " + advice(lab)[:400],
        )
        check(not has(lab, "s0", user("leaver")), "the leaver is back")
        return f"{sum(map(lab.serves, servers))} of 3 serve; s1 refused {lab.log('s1').count('it lacks changes that are no longer')} copies"
