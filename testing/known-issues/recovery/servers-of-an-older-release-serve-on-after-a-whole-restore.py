"""Three servers of 0.5.0 are stopped. s0 is upgraded, restored with --whole, and started. The
other two then start as they were, with their old disks and release, and can reach s0. In
the control they are upgraded first. This needs a built checkout of 0.5.0.

Expected: "Disks and snapshots from before the restore stay closed" (docs/operating.md), as
those of 0.6.0 do.

Today: both serve what the restore gave up, and acknowledge writes. The status says to
upgrade them, and that their data can stay. They then close for good, so those writes are
lost.

Cause: s0 refuses a peer of 0.5.0 for its version, so that peer never hears of the new epoch.
"""

import os

from kit.base import DELETE, FAULT, Lab, Stop, case, check, person, until, user
from kit.restores import advice, backup, restore_whole, saves

NEW = os.getcwd()
OLD = os.path.abspath("target/releases/6a917e871b0a482df229ed1b68e417da12d763b9")


@case
def main() -> str:
    if not os.path.exists(OLD + "/ratchet"):
        raise Stop("this needs a built checkout of 0.5.0")
    os.chdir(OLD)
    with Lab(
        3, entries=[person("ann")], heap="384m", settings=["cache-size=32M"]
    ) as lab:
        lab.command("status", "--check", "--wait", "60")
        file = backup(lab)
        lab("stop", *lab.ports)
        os.chdir(NEW)
        restore_whole(lab, "s0", file)
        lab("start", "s0")
        if not until(lambda: "is restored here" in advice(lab)):
            raise Stop("the restored server does not start")
        os.chdir(OLD if FAULT else NEW)
        lab("start", "s1", "s2")
        saved = saves(lab, "s1", DELETE(user("ann")), 20)
        check(not saved, "a disk from before the restore acknowledges a write")
        return f"s1 saves a write: {saved}"
