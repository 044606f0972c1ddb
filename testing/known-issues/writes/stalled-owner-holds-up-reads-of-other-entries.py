"""Three sites are 300 ms apart. A plain write of a counter races an increment, and the owner
freezes before it decides. Another entry is then written and read in the plain write's site.
(Control: the plain write sets another attribute, so it races nothing.)

Expected, as in 0.7.0: a read that does not rest on the race is answered at once.

Today: the read waits until the owner is back, or for up to 5 s.

Cause: a held answer knows only the newest USN that it rests on. So it waits for every
earlier write that is in doubt, whatever its entry.
"""

import os
import signal
import time

from kit.base import FAULT, MOD, READ, SET, Stop, case, check, person, timed, user
from kit.signin import Tiny
from kit.sites import Network, steady

DELAY = 0.3


def became_owner(log: str) -> str:
    """The last time, as text that sorts."""
    lines = [line for line in log.splitlines() if "now makes the cluster's" in line]
    return max(lines, default="")


@case
def main() -> str:
    counter, ann = user("counter"), user("ann")
    number = {"objectClass": ["inetOrgPerson", "shadowAccount"], "shadowMax": "1"}
    increment = MOD(counter, "increment", "shadowMax", "1")
    entries = [person("counter", **number), person("ann")]
    with Tiny(3, sites=3, entries=entries) as lab, Network(lab, 3) as network:
        steady(lab)
        lab.admin().must(increment)
        owner = max(lab.ports, key=lambda name: became_owner(lab.log(name)))
        far = next(name for name in lab.ports if name != owner)
        deciding, racing, desk = lab.admin(owner), lab.admin(far), lab.admin(far)
        network.wan(delay=DELAY)
        for client in deciding, racing, desk:
            client.must(SET(counter, title="warm"))
        deciding.must(increment)
        time.sleep(4 * DELAY)

        racing.send(SET(counter, **{"shadowMax" if FAULT else "shadowMin": "100"}))
        time.sleep(DELAY / 3)
        deciding.send(increment)
        time.sleep(DELAY / 2)
        os.kill(lab.pid(owner), signal.SIGSTOP)
        if code := desk.do(SET(ann, title="new")).code:
            raise Stop(f"the other write got {code}")
        reply, seconds = timed(lambda: desk.do(READ(ann, "title")))
        check(reply.code == 0 and seconds < 1, "the read waited for the owner")
    return f"the read of another entry gets {reply.code} after {seconds:.2f} s"
