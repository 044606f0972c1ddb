"""The whole directory is restored with the command's clock an hour fast. A user is then deleted by
mistake, so it is restored once more, with a right clock, on s0 and s1. The other three servers
are out of reach, and keep their disks. The network heals.

Expected: those three close, and the restored two go on. Seen: epochs are ordered by the clock,
so the restored two close (some open and close in turn) and the status says to empty them, while
the old disks go on serving. In the control both clocks are right. It needs faketime.

Cause: WholeRestore.begin numbers the epoch by the command's clock, and Membership.greeted takes
the higher number for the later restore.
"""

import os
import subprocess
import time
from lib import DELETE, FAULT, case, check, person, together, until, user
from restores_lib import advice, backup, empty, has, restore_on
from sites_lib import small_lab


@case
def main():
    with small_lab(5, entries=[person("ada")]) as lab:
        file = backup(lab)
        lab.kill(*lab.ports)
        empty(lab, *lab.ports)
        subprocess.run(
            [
                "faketime",
                "-f",
                "+1h" if FAULT else "+0",
                "./ratchet",
                "restore",
                file,
                "--whole",
                "--config",
                lab.dir / "s0/ratchet.conf",
            ],
            env={
                **os.environ,
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            },
            check=True,
            capture_output=True,
        )
        lab("start", *lab.ports)
        together(lab.admin, lab.ports)
        lab.admin("s2").must(DELETE(user("ada")))
        lab.settle()
        lab.kill("s0", "s1")
        lab("partition", "s0,s1")
        restore_on(lab, "s0", "s1", file)
        together(lab.admin, ("s0", "s1"))
        lab("heal")
        until(
            lambda: not any(map(lab.serves, ("s0", "s1")))
            or not any(map(lab.serves, ("s2", "s3", "s4"))),
            70,
            1,
        )  # they meet at random
        time.sleep(3)
        serving = [name for name in lab.ports if lab.serves(name)]
        print(
            "has the restored user:",
            {name: has(lab, name, user("ada")) for name in lab.ports},
            "status:",
            advice(lab),
        )
    check({"s0", "s1"} <= set(serving), "restored servers closed")
    check(
        not {"s2", "s3", "s4"} & set(serving),
        "disks from before the restore serve after meeting it",
    )
    return f"serving: {serving}; restored: ['s0', 's1']"
