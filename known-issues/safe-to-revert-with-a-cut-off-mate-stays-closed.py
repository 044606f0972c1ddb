"""Two sites of two. s2, the mate and witness of s0, is cut off from all servers. Five seconds later
the operator runs `status --safe-to-revert s0`, and reverts s0 if that exits 0. (Control: no cut.)

Expected: the command refuses, or s0 opens. Seen: it says "safe", and s0 waits for s2.

Cause: RevertSafety counts a witness as silent only if it neither answers the command nor has a link.
One that is cut off still answers, and a frozen one still has its link.
"""

import time
from lib import FAULT, Lab, Stop, case, check, person, until


def opens(lab):
    return lab.http("s0", "/ready")[0] == 200


@case
def main():
    with Lab(4, sites=2, entries=[person("ann")], heap="512m") as lab:
        if lab.command("status", "--check", "--wait", 60)[0]:
            raise Stop("the cluster does not become healthy")
        lab("snapshot", "s0", "weekly")
        if FAULT:
            lab("partition", "s2")
        time.sleep(5)
        code, text = lab.command("status", "--safe-to-revert", "s0", "--wait", 3)
        if code == 0:
            lab("revert", "s0", "weekly")
            check(until(lambda: opens(lab), 20), "it is called safe, and stays closed")
        return text.strip()
