"""Two sites of two are cut apart, and the far one disables an account. 20 s later a client
visits s0, which it polls by modifyTimestamp from five seconds before its last visit.
All servers then lose power, and the cut heals. s0 starts first, with a clock that is a
day slow, and so does one far server. The others follow, and all then know the cluster's
time.

Expected: the next poll returns the account.

Today: it does not, and no later one will. In the control the clock of s0 is right. If
s0 alone restarts, it learns the time first, and all is well.

Cause: a change that arrives before the time is known is dated by
ClusterClock.assumeAtLeast, which is the journal's last batch, and is never dated again.
"""

import time

from kit.base import FAULT, GROUPS, SET, Stop, case, check, person, user
from kit.core import tiny_lab
from kit.known import start_with_clock, values
from kit.recovery import generalized
from kit.sites import steady


@case
def main():
    with tiny_lab(4, 2, [person("leaver")]) as lab:
        steady(lab)
        _, far = lab.split()
        far.must(SET(user("leaver"), nsAccountLock="TRUE"))
        time.sleep(20)
        since = generalized(-5)
        poll = lambda: lab.admin("s0").find(f"(modifyTimestamp>={since})")
        if user("leaver") in poll():
            raise Stop("the poll returns the account before its change has arrived")
        lab.kill(*lab.ports)
        lab("heal")
        start_with_clock(lab, "s0", -86400 * FAULT)
        lab("start", "s1")
        time.sleep(8)
        lab("start", "s2", "s3")
        steady(lab)
        lab.admin("s0").must(SET(GROUPS, description="the time is known"))
        if values(lab.admin("s0"), user("leaver"), "nsAccountLock") != ["TRUE"]:
            raise Stop("s0 lacks the change")
        found = poll()
        check(user("leaver") in found, "the poll misses a change")
    return f"the poll returns {[dn.split(',')[0] for dn in found]}"
