"""Three servers. One machine's time daemon is putting its clock right by running it 8.3%
slow, which is chrony's default for a large error. That server stops hearing the others.
s0 saves a new value, and as soon as it has answered, the client reads the entry on that
server. This is tried up to 60 times.

Expected: wrong clocks break no promise, so the read gives the new value or waits.

Today: it gives the old value. The control has no slew.

Cause: Timing.DEFAULT has a lease of 120 ms and a hold of 125, which allows for 4%
between two clocks' rates. Linux slews both of the clocks that a lease is timed by, so
this lease lasts for 131 ms.
"""

import random
import time

from kit.base import FAULT, READ, SET, case, check, person, together, user
from kit.core import CHRONY, Slews, tiny_lab
from kit.sites import Network


@case
def main():
    with tiny_lab(3, entries=[person("ann")]) as lab, Network(lab, 1) as network:
        together(lab.admin, lab.ports)
        slews, stale = Slews(lab, ["s1", "s2"], network.start), 0
        desk, readers = lab.admin("s0"), {
            name: lab.admin(name) for name in ("s1", "s2")
        }
        for n in range(500):
            desk.must(SET(user("ann"), title=str(n)))
        for turn in range(1, 61):
            name = (
                "s1" if turn % 2 else "s2"
            )  # by turns, or the site would stop granting it leases
            slews.rate(name, -CHRONY * FAULT)
            desk.must(SET(user("ann"), title="old"))
            end = time.time() + 1.1 + random.random() / 20
            while time.time() < end:
                readers[name].must(READ(user("ann"), "title"))
                time.sleep(0.002)
            for other in set(lab.ports) - {name}:
                network.link(other, name, hold=True)
            saved = desk.do(SET(user("ann"), title="new")).code == 0
            read = readers[name].send(READ(user("ann"), "title"))
            time.sleep(0.02)
            for other in set(lab.ports) - {name}:
                network.link(other, name)
            stale += saved and [
                entry for _, entry in readers[name].wait(read).entries
            ] == [{"title": ["old"]}]
            slews.rate(name, 0)
            if stale == 3:
                break
    check(not stale, "a server answered without a write that its site had acknowledged")
    return f"{stale} of {turn} reads gave the old value"
