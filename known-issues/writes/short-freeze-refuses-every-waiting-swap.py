"""The cluster's only client pipelines 40 edits of each of five entries, through a server
that is not the owner. Each deletes the last title and adds the next, as editors do. That
server is frozen once for 0.3 s, as by a snapshot.

Promise (ldap.md): after a freeze of under a second, a server "refuses only if a newer
change may clash, or a site is out of reach".

Today: every edit that was waiting gets unavailable (52). The control has no freeze.

Cause: swaps now go to the owner, and ForwardedUpdate.encode refuses any write that has
waited through a stall of 120 ms, without looking for a rival as LateWrites does.
"""

import collections
import os
import signal
import time

from kit.base import FAULT, case, check, person, user
from kit.core import find_owner, tiny_lab
from kit.known import SWAP

NAMES = [f"u{n}" for n in range(5)]


@case
def main() -> str:
    with tiny_lab(3, entries=[person(name, title="t0") for name in NAMES]) as lab:
        server = min(set(lab.ports) - {find_owner(lab)})
        client = lab.admin(server)
        sent = [
            client.send(SWAP(user(name), "title", f"t{n}", f"t{n + 1}"))
            for n in range(40)
            for name in NAMES
        ]
        codes = collections.Counter([client.wait(sent[0]).code])
        if FAULT:
            os.kill(lab.pid(server), signal.SIGSTOP)
            time.sleep(0.3)
            os.kill(lab.pid(server), signal.SIGCONT)
        codes.update(client.wait(number).code for number in sent[1:])
    check(set(codes) == {0}, "writes were refused though nobody else wrote")
    return f"the results were {dict(codes)}"
