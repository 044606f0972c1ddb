"""The three servers of the only site are snapshotted. Then a second site of three is added, and
ada is deleted, which is saved in both sites; `status --safe-to-revert` passes. The whole first
site is reverted to its snapshots, with new tokens. When it comes up the WAN is down for 15 s.

Expected: none of its servers opens without what the site had saved (the faults
table of docs/guarantees.md), so ada never signs in. Seen: the reverted disks know of no other
site, so the three pass the gate on each other's word, and sign ada in until the heal. The
control takes the snapshots after the second site has joined.

Cause: StartEvidence.opensSuspect takes the other sites from the reverted disk's roster, which
has none. The three cannot tell this from a cluster of one site whose tokens have all changed.
"""

import re
import time
from lib import DELETE, FAULT, Lab, PORT, Stop, case, check, person, until, user

NORTH, SOUTH = ["s0", "s1", "s2"], ["s3", "s4", "s5"]


@case
def main():
    with Lab(
        3, entries=[person("ada")], heap="384m", settings=["cache-size=64M"]
    ) as lab:

        def snapshots():
            for name in NORTH:
                lab("snapshot", name, "monday")

        if FAULT:
            snapshots()
        lab("join", *SOUTH)
        lab("stop", *SOUTH)
        for name in SOUTH:
            (file := lab.dir / name / "ratchet.conf").write_text(
                re.sub(r"(?m)^site *=.*$", "site = south", file.read_text())
            )
        lab("start", *SOUTH)
        lab.ports.update({name: PORT + int(name[1]) for name in SOUTH})
        time.sleep(12)  # the voters spread over both sites
        code, text = lab.command("status", "--check", "--wait", 60)
        if code or "2 sites" not in text:
            raise Stop("the second site did not join: " + text)
        if not FAULT:
            snapshots()
        lab.admin("s0").must(DELETE(user("ada")))
        if not until(
            lambda: lab.command("status", "--safe-to-revert", *NORTH)[0] == 0, 30
        ):
            raise Stop("the site is not safe to revert")

        lab.kill(*NORTH)
        lab("partition", ",".join(NORTH), ",".join(SOUTH))
        for name in NORTH:
            lab("revert", name, "monday")
        time.sleep(15)
        stale = [name for name in NORTH if lab.signs_in(name, user("ada")) == 0]
        check(not stale, "a reverted server signs in the deleted user")
        lab("heal")
        check(
            until(lambda: all(lab.signs_in(name, user("ada")) == 49 for name in NORTH)),
            "the site does not refuse ada after the heal",
        )
        return f"ada signs in on {len(stale)} of the 3 reverted servers"
