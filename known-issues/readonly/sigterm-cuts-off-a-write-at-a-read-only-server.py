"""A client's write is under way at a read-only server, and needs half a second more because the
full servers stall. The read-only server gets SIGTERM. (Control: it gets no signal.)

Expected: SIGTERM gives the writes under way 2 s to finish (docs/configuration.md).

Today: the connection closes at once, so the client does not learn the outcome.

Cause: ReadOnlyServer.close ends the run at once. It has nothing like Drain.finishWrites.
"""

import os
import signal
import time

from kit.base import FAULT, SET, case, check, later, person, team, timed, user
from kit.reverts import paused
from kit.signin import Tiny, join_read_only


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        join_read_only(lab, "clinic")
        client, pid = lab.admin("r1"), lab.pid("r1")
        client.must(SET(ann, title="first"))
        with paused(lab, "s0"), paused(lab, "s1"):
            write = later(timed, lambda: client.do(SET(ann, title="second")))
            time.sleep(0.2)
            if FAULT:
                os.kill(pid, signal.SIGTERM)
            time.sleep(0.5)
        reply, seconds = write.result()
        check(reply.code in (0, 52), "the write gets no answer")
        return f"the write gets {reply.code} after {seconds:.2f} s"
