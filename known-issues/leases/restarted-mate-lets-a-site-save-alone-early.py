"""s0 and s2 are one site, and s1 is another. s0 is cut off from both for 8 s, while s2
goes on saving writes in two sites. Then s2 crashes and starts again, the cut ends, and
s1 is paused for under 5 s. Clients write to s0. Up to five rounds, since s2 has to
start within that time.

Expected: the writes wait for s1. A site saves alone only when no other has taken any of
its changes for 5 s, and a short pause never causes that.

Today: s0 answers "saved alone" as soon as s2 is back, about 2 s after s1 took the
site's last write. So that write has no copy in another site. The control does not cut
s0 off beforehand.

Cause: Isolation.advance takes the time for which this server was cut off from its own
mates for silence of the other sites. Only a serving mate can object
(Isolation.objects), and a mate that has just started has no time of its own: it takes
the word of s0 (`!hadProgress && anyMateIs(SILENT)`).
"""

import os
import signal
import subprocess
import threading
import time

import ldap

from kit.base import FAULT, SET, Stop, case, check, person, until, user
from kit.core import tiny_lab
from kit.sites import steady

SILENCE = 5


def write(client, uid):
    """(result code, whether the answer says that it was saved alone)."""
    code = client.do(SET(user(uid), title=str(time.time()))).code
    return code, code == 0 and "saved alone" in (
        client.ldap.get_option(ldap.OPT_ERROR_STRING) or ""
    )


def start(lab, name):
    """As `lab start`, but without the time that it takes to start that command."""
    folder = lab.dir / name
    with open(folder / "log", "a") as log:
        server = subprocess.Popen(
            ["./ratchet", "serve", "--config", folder / "ratchet.conf"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, "RATCHET_JAVA_OPTS": "-Xmx" + lab.heap},
            start_new_session=True,
        )
    (folder / "pid").write_text(str(server.pid))


@case
def main():
    with tiny_lab(3, 2, [person("ada"), person("bo")]) as lab:
        early, tried = [], 0
        for turn in range(5):
            steady(lab)
            time.sleep(4)
            client, mate = lab.admin("s0"), lab.admin("s2")
            if FAULT:
                lab("partition", "s0")
            end = time.time() + 8
            while time.time() < end:
                write(mate, "bo")
                time.sleep(0.1)
            if not (
                taken := until(
                    lambda: (sent := time.time(), write(mate, "bo") == (0, False))[1]
                    and sent,
                    30,
                )
            ):
                raise Stop("s2 saves no write in two sites")
            lab.kill("s2")
            os.kill(lab.pid("s1"), signal.SIGSTOP)
            thaw = threading.Timer(
                taken + SILENCE - 0.5 - time.time(),
                os.kill,
                (lab.pid("s1"), signal.SIGCONT),
            )
            thaw.start()
            start(lab, "s2")
            for file in lab.dir.glob("*/blocked-peers"):  # as `lab heal`
                file.write_text("")
            while time.time() < taken + SILENCE and not early:
                if write(client, "ada")[1] and (after := time.time() - taken) < SILENCE:
                    early.append(after)
                time.sleep(0.02)
            thaw.join()
            lab("heal")
            tried += 1
            if early:
                break
    check(
        not early,
        "a write was saved alone, though another site had taken one of this site's less than 5 s before",
    )
    return (
        f"saved alone {early[0]:.1f} s after the other site took a write, in round {tried}"
        if early
        else f"nothing was saved alone early in {tried} rounds"
    )
