"""A cluster of two, each with its own credentials. s1's machine is snapshotted. A clone is
discarded and removed, which rotates the secret. s1's machine is reverted to its
snapshot, and s0 is restarted before s1 is up, as when both share a host.

Expected: s1 gets the new secret by itself (docs/secrets.md), and both serve within 45
s.

Today: s0 waits at its gate for s1, and s1 waits for a secret that only a serving server
hands over. The whole directory is closed until someone copies the file. The control
does not restart s0.

Cause: RunSecrets.refused sends a parcel only if its run is serving, and a start needs
the reverted server's answer first.
"""

import time

from kit.base import DELETE, FAULT, case, check, person, timed, until, user
from kit.reverts import (
    discard_a_clone,
    last_words,
    launch,
    lean_lab,
    machine_snapshot,
    put_machine_back,
)
from kit.sites import steady


@case
def main():
    lab = lean_lab(2, entries=[person("ann"), person("leaver")])
    lab.options.append("--own-credentials")
    with lab:
        steady(lab)
        monday = machine_snapshot(lab, "s1")
        discard_a_clone(lab, "s2")
        lab.admin("s0").must(DELETE(user("leaver")))
        time.sleep(3)

        put_machine_back(lab, "s1", monday)
        if FAULT:
            lab.kill("s0")
            launch(lab, "s0")
        launch(lab, "s1")
        _, seconds = timed(
            lambda: until(
                lambda: all(lab.signs_in(name, user("ann")) == 0 for name in lab.ports),
                45,
                0.2,
            )
        )
        closed = [name for name in lab.ports if lab.signs_in(name, user("ann"))]
        if check(
            not closed,
            "servers stay closed: "
            + "; ".join(f"{name}: {last_words(lab, name)}" for name in closed),
        ):
            check(
                lab.signs_in("s1", user("leaver")) == 49,
                "the reverted server does not refuse the deleted user",
            )
    return f"{len(closed)} of 2 servers are closed after {seconds:.0f} s"
