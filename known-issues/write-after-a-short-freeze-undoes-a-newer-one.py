"""A server is frozen for under 250 ms, and is sent a write. Its client gets no answer, and saves a
newer value on another server. (Control: the freeze lasts 1.5 s.)

Expected: the newer value holds. Seen: the older write is stamped at the thaw, and wins.

Cause: Pauses cannot tell so short a freeze from a busy host, so LateWrites does not judge the write.
"""

import os
import signal
import time

from lib import FAULT, SET, Stop, case, check, person, user
from sites_lib import small_lab, steady

TURNS = 3


@case
def main():
    with small_lab(3, entries=[person("ada")]) as lab:
        steady(lab)
        frozen, other, pid = lab.admin("s0"), lab.admin("s1"), lab.pid("s0")
        outcomes = []
        for _ in range(5 * TURNS):
            frozen.must(SET(user("ada"), title="first"))
            time.sleep(1)
            os.kill(pid, signal.SIGSTOP)
            try:
                began = time.time()
                time.sleep(0.01)
                older = frozen.send(SET(user("ada"), title="older"))
                time.sleep(0.01)
                saved = other.do(SET(user("ada"), title="newer")).code == 0
                in_time = not FAULT or time.time() - began < 0.22
                time.sleep(0 if FAULT else 1.5)
            finally:
                os.kill(pid, signal.SIGCONT)
            frozen.wait(older)
            if saved and in_time:
                outcomes += lab.settle()[user("ada")]["title"]
            if len(outcomes) == TURNS:
                break
    if not outcomes:
        raise Stop("no newer write was saved within the freeze")
    check("older" not in outcomes, "an older write replaced a newer saved one")
    return f"the values that held: {outcomes}"
