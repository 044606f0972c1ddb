"""Two sites of three. s3 and s5 are cut off from everyone, and save alone as site 1's
quorum. Their mate s1 still reaches site 0. s2 is frozen for 0.6 s while it is sent a
password reset. The client gives up on it, with its connection open, and saves a newer
password on s3. The cut heals.

Expected: after a short freeze a write gets (52) if a newer change may clash or a site
is out of reach, so the newer password stays. It does in the control, which cuts s1 off
too.

Today: the old reset succeeds, and wins at the heal.

Cause: ClusterCatchUp.advance counts a site as heard once any serving server of it
answers, even one that has no leases and says (51) to every client.
"""

import os
import signal
import time

from kit.base import FAULT, GROUPS, SET, Stop, case, check, person, ssha, until, user
from kit.core import tiny_lab
from kit.known import heal, split_now
from kit.sites import steady

USERS = [f"u{n}" for n in range(5)]


@case
def main():
    with tiny_lab(6, 2, entries=map(person, USERS)) as lab:
        steady(lab)
        old, new = lab.admin("s2"), lab.admin("s3")
        split_now(lab, ["s3", "s5"] if FAULT else ["s1", "s3", "s5"])
        time.sleep(8)
        for side in old, new:
            if not until(
                lambda: side.do(SET(GROUPS, description=str(time.time()))).code == 0
            ):
                raise Stop("a side saves no writes")
        codes = []
        for uid in USERS:
            time.sleep(1.5)
            os.kill(pid := lab.pid("s2"), signal.SIGSTOP)
            try:
                thaw = time.time() + 0.6
                time.sleep(0.05)
                number = old.send(SET(user(uid), userPassword=ssha("old")))
                time.sleep(0.25)
                new.must(SET(user(uid), userPassword=ssha("new")))
                time.sleep(max(0, thaw - time.time()))
            finally:
                os.kill(pid, signal.SIGCONT)
            codes.append(old.wait(number).code)
        heal(lab)
        undone = [uid for uid in USERS if lab.signs_in("s3", user(uid), "old") == 0]
        check(not undone, "a write that waited through a freeze undid a newer one")
    return f"the frozen writes got {codes}, and {len(undone)} of {len(USERS)} old passwords sign in after the heal"
