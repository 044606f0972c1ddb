"""Two sites with `when-cut-off = refuse`, and a read-only server in one. `pwdMaxFailure` is 3. The
WAN is cut, and the read-only server keeps its source. Ann gets two wrong passwords at a full server
of that site, and the third at the read-only server. Then her right one is tried at both, for ten
seconds. (Control: no cut.)

Expected: wrong passwords count on all servers together, and a cut-off site counts by itself. The
source counts those of a read-only server (docs/read-only.md).

Today: the full servers refuse her. The read-only server signs her in each time, although its source
refuses every sign-in that it reports.

Cause: a read-only server hears of a lockout only through the entry, and a site that saves nothing
keeps it in Lockouts.unsaved. SignInReports.sendAll drops the source's refusal.
"""

import time

from kit.base import FAULT, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric, steady


@case
def main() -> str:
    ann = user("ann")
    entries = [person("ann"), team("clinic", ann)]
    with Tiny(4, sites=2, entries=entries, settings=["when-cut-off=refuse"]) as lab:
        steady(lab)
        join_read_only(lab, "clinic")
        set_policy(lab.admin("r1"), pwdMaxFailure="3", pwdLockoutDuration="3600")
        if FAULT:
            lab("partition", "s0,s2", "s1,s3,r1")
            if not until(lambda: metric(lab, "s1", "site_cut_off") == 1):
                raise Stop("the site does not count as cut off")
        for server, word in ("s1", "a"), ("s1", "b"), ("r1", "c"):
            if (code := lab.signs_in(server, ann, word)) != 49:
                raise Stop(f"a wrong password gets {code}")
        time.sleep(3)
        codes = []
        for _ in range(10):
            codes.append((lab.signs_in("s1", ann), lab.signs_in("r1", ann)))
            time.sleep(1)
        if metric(lab, "r1", "read_only_linked") != 1:
            raise Stop("it has no source")
        check(all(code for _, code in codes), "a locked account signs in")
    return f"the full and the read-only server answer {sorted(set(codes))}"
