"""Two sites of two, with when-cut-off = refuse. The WAN goes down and catches a delete in flight,
which gets (3). The server that took it is then paused for under 2 s, as for a snapshot, while a
client reads on the other. Clients look on both servers whether the delete was made. The site is
then reverted.

Expected: the leaver is either still shown during the cut, or stays deleted. Seen: both servers
show it as deleted, and it is back after the revert. The control leaves the pause out.

Cause: the mate takes the writer for apart, and Marks.lacksWriteOf reads the mark of the held-
back write as a sign of being behind. SiteCatchUp waits until the journal's end is shown; after
500 ms Excuses.isBehind is true, and CutOff.advance waives the write, though nothing
acknowledged lies behind it. The writer follows.
"""

import os
import signal
import time
from lib import DELETE, FAULT, PEOPLE, READ, case, check, person, together, user
from sites_lib import address, site, small_lab, steady

HOME = ["s0", "s2"]


@case
def main():
    with small_lab(4, 2, [person("leaver")], ["when-cut-off=refuse"]) as lab:
        steady(lab)
        time.sleep(3)
        for name in HOME:
            lab("snapshot", name, "weekly")
        time.sleep(2)
        steady(lab)
        writer = lab.admin("s0")
        for name in HOME:
            (lab.dir / name / "blocked-peers").write_text(
                "".join(address(lab, far) + "\n" for far in site(lab, 1, 2))
            )
        time.sleep(0.3)
        code = writer.do(DELETE(user("leaver"))).code
        mate = lab.admin("s2")
        if FAULT:
            os.kill(lab.pid("s0"), signal.SIGSTOP)
            time.sleep(0.2)
            mate.do(READ(PEOPLE, "1.1"))
            time.sleep(0.5)
            os.kill(lab.pid("s0"), signal.SIGCONT)
        shown = [
            lab.admin(name).answer(READ(user("leaver"), "1.1")).code for name in HOME
        ]
        check(set(shown) <= {0, 32}, "reads do not go on in the cut-off site")
        lab.kill(*HOME)
        for name in HOME:
            (lab.dir / name / "blocked-peers").write_text("")
        together(lambda name: lab("revert", name, "weekly"), HOME)
        back = user("leaver") in lab.settle()
        check(not (back and 32 in shown), "a delete that clients had seen is undone")
    return f"the delete got {code}, reads then got {shown}, and after the revert the leaver is {'there' if back else 'gone'}"
