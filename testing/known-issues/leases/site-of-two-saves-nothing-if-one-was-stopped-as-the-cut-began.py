"""Two sites of two. In the site without most voters one server is stopped. Ten seconds
later the WAN is cut, and that server starts again.

Expected: both servers are up, so the site saves alone.

Today: it saves nothing until the heal. The control starts the server before the cut.

Cause: its mate has replaced it as a witness, and needs the voters to take it back. See
journal/standby-witness.md for what any other rule would cost.
"""

import time

from kit.base import FAULT, SET, case, check, person, until, user
from kit.core import tiny_lab
from kit.sites import steady


@case
def main():
    with tiny_lab(4, 2, [person("ann")]) as lab:
        steady(lab)
        clients = {name: lab.admin(name) for name in ("s0", "s1")}
        stopped = []
        for name, mate in (("s1", "s3"), ("s0", "s2")):
            lab.kill(mate)
            time.sleep(10)
            if not FAULT:
                lab("start", mate)
                steady(lab)
            lab("partition", "s0,s2", "s1,s3")
            if FAULT:
                lab("start", mate)
            write = SET(user("ann"), title=name)
            if not until(lambda: clients[name].do(write).code == 0, 40, 1):
                stopped.append(name)
                break
            lab("heal")
            steady(lab)
    check(not stopped, "a site whose two servers are up saves nothing")
    return f"the sites of {stopped} saved nothing"
