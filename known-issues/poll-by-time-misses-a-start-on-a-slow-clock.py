"""One of three servers is cut off, and misses 20 edits. A client polls it. After the heal it restarts
with a clock that is an hour behind, while one of its two peers is paused. The client then polls
with (modifyTimestamp>=T), T being two seconds before its last visit. (Control: the clock is right.)

Expected: the poll has the 20 edits. Seen: it has none.

Cause: AgreedClock needs two other clocks to outvote its own. The catch-up is applied before the
second has answered, so its arrivals are dated an hour early, and nothing dates them again.
"""

import os
import signal
import time

from clock_lib import start_with_clock
from lib import FAULT, SET, Lab, Stop, case, check, person, until, user


@case
def main():
    with Lab(heap="512m", entries=[person(f"u{n}") for n in range(200)]) as lab:
        lab.settle()
        time.sleep(4)
        lab("partition", "s0")
        lab.admin("s1").save(SET(user(f"u{n}"), title="new") for n in range(20))
        time.sleep(5)
        since = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() - 2))
        if lab.admin("s0").find("(title=new)"):
            raise Stop("the cut did not hold")
        lab("stop", "s0")
        lab("heal")
        late = lab.pid("s2")
        os.kill(late, signal.SIGSTOP)
        try:
            start_with_clock(lab, "s0", -3600 if FAULT else 0)
            client = lab.admin("s0")
        finally:
            os.kill(late, signal.SIGCONT)
        if not until(lambda: len(client.find("(title=new)")) == 20):
            raise Stop("s0 did not catch up")
        time.sleep(5)
        changed = set(client.find("(title=new)"))
        missed = changed - set(client.find(f"(modifyTimestamp>={since})"))
    check(not missed, "the poll missed changes")
    return f"the poll missed {len(missed)} of {len(changed)} edits"
