"""Two sites of three, and the WAN is cut. In the site with fewer voters, one machine's
time daemon is putting its clock right by running it 8.3% fast, which is chrony's
default for a large error, unless it is told to step as docs/token.md advises. After a
minute, a server of that site whose clocks are right saves a password. Two seconds later
the other site saves a newer one. The cut heals.

Expected: the cluster's time lasts through a cut, and one machine's clock does not move
it. The newer password works.

Today: the whole site's time has run 5 s ahead, or five minutes for each hour of the
cut, so the older password wins everywhere. The control has no slew.

Cause: ClusterClock keeps the time against the uptime, which Linux slews too. In a cut
no serial rises, and ClusterClock.heard then takes the later of two equals, as "an
uptime can hide a pause but never adds one". So every server follows the fastest uptime
in its reach.
"""

import calendar
import re
import time

from kit.base import FAULT, SET, Stop, case, check, person, ssha, until, user
from kit.core import CHRONY, Slews, tiny_lab
from kit.restores import names
from kit.sites import site, steady


@case
def main():
    with tiny_lab(6, 2, entries=[person("ann"), person("bob")]) as lab:
        steady(lab)
        voters = lambda: names(
            lab,
            re.findall(
                "voters are now (.*)",
                "".join(
                    sorted(sum((lab.log(n).splitlines(True) for n in lab.ports), []))
                ),
            )[-1].split(", "),
        )
        if not until(lambda: len(voters()) == 5, 30):
            raise Stop("there are not five voters")
        small, large = sorted(
            (site(lab, n, 2) for n in (0, 1)),
            key=lambda servers: len(set(servers) & set(voters())),
        )
        slews = Slews(lab, small[-1:])
        steady(lab)
        time.sleep(5)
        lab("partition", ",".join(small), ",".join(large))
        slews.rate(small[-1], CHRONY * FAULT)
        time.sleep(60)
        here, there = lab.admin(small[0]), lab.admin(large[0])
        here.must(SET(user("ann"), userPassword=ssha("older")))
        lead = calendar.timegm(
            time.strptime(
                here.get(user("ann"), "modifyTimestamp")["modifytimestamp"][0],
                "%Y%m%d%H%M%SZ",
            )
        ) - int(time.time())
        time.sleep(2)
        there.must(SET(user("ann"), userPassword=ssha("newer")))
        lab("heal")
        lab.settle()
        works = [
            password
            for password in ("older", "newer")
            if lab.signs_in(large[0], user("ann"), password) == 0
        ]
    check(
        works == ["newer"],
        "an earlier write beat a later one, though both servers' own clocks were right",
    )
    return f"a sound server dated its write {lead} s ahead, and these passwords work: {works}"
