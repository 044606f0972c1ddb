"""s0's clock is a minute ahead. While the WAN is down, a password is set on s0, and three seconds
later another on s1.

Expected: the later one signs in, since wrong clocks break no promise. Seen: the earlier one
does. The control leaves the clock right. It needs Debian's package faketime.

Cause: WriteGuard.version takes a write's version from its own server's wall clock, uncorrected.
"""

import time
from clock_lib import Clock
from lib import FAULT, Lab, SET, case, check, person, ssha, user


@case
def main():
    with Lab(
        4, sites=2, entries=[person("ann")], heap="512m", settings=["cache-size=64M"]
    ) as lab:
        Clock(lab, "s0").set(60 if FAULT else 0)
        a, b = lab.split()
        a.must(SET(user("ann"), userPassword=ssha("earlier")))
        time.sleep(3)
        b.must(SET(user("ann"), userPassword=ssha("later")))
        lab("heal")
        lab.settle()
        working = [
            password
            for password in ("earlier", "later")
            if lab.signs_in("s1", user("ann"), password) == 0
        ]
    check(working == ["later"], "a later saved write lost to an earlier one")
    return f"the password that signs in: {working}"
