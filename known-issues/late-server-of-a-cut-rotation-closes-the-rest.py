"""Five servers, each with its own credentials. `secret rotate` runs on s0, whose host loses power
just after s0 has put secret 2 to use; the others have only staged it. Meanwhile an operator
removes the dead s4, from a workstation with secret 1, which is still valid. That rotation has
to wait for s0, and stages secret 3 over secret 2. s0 starts again.

Expected: s1, s2 and s3 go on serving, and a rerun finishes the rotation. The control leaves the
removal out.

Cause: Rotation.markAsOwed (and run, with --without) replaces a staged secret that an absent
server already presents. That certificate's notice "1 gave way to 2" satisfies
Succession.shutsOut on every server that now holds 1 and 3, although secret 1 is still the one
in use.
"""

import os
import re
import signal
import subprocess
import time
from admin_lib import SMALL, on_host, own_credentials
from lib import FAULT, Lab, Stop, case, check, person, user


@case
def main():
    with Lab(5, entries=[person("ann")], **SMALL) as lab:
        own_credentials(lab)
        held = lambda name: re.findall(
            r"BEGIN CERTIFICATE-----(.*?)-----END",
            (lab.dir / name / "credentials/cluster-secret.pem").read_text(),
            re.S,
        )
        first, pid = held("s0")[0], lab.pid("s0")
        command = subprocess.Popen(
            ["./ratchet", "secret", "rotate", "--config", lab.dir / "s0/ratchet.conf"],
            stdout=subprocess.DEVNULL,
        )
        end = time.time() + 60
        while held("s0")[0] == first and time.time() < end:
            pass
        os.kill(pid, signal.SIGKILL), command.kill(), command.wait()
        lab.kill("s0", "s4")
        time.sleep(1)
        rest = ["s1", "s2", "s3"]
        if held("s0")[0] == first or any(held(name)[0] != first for name in rest):
            raise Stop("the power cut missed its moment")
        if FAULT:
            time.sleep(5)
            print("remove:", *lab.command("remove", "s4", "--server", "s1"))
        else:
            lab("start", "s4")
        print(
            "serving before s0 starts:",
            [name for name in rest if lab.signs_in(name, user("ann")) == 0],
        )
        lab("start", "s0")
        time.sleep(20)
        closed = [name for name in ["s0", *rest] if lab.signs_in(name, user("ann"))]
        print("closed:", closed, on_host(lab, "s1", "status")[1])
        reruns = []
        for name in "s1", "s0":
            reruns.append(on_host(lab, name, "secret", "rotate"))
            print("rerun on", name, *reruns[-1])
        time.sleep(10)
        still = [name for name in ["s0", *rest] if lab.signs_in(name, user("ann"))]
        check(not closed, "healthy servers closed")
        check(any(code == 0 for code, _ in reruns), "no rerun finishes the rotation")
        return f"{len(closed)} of 4 servers closed; {len(still)} are closed after reruns on s1 and s0"
