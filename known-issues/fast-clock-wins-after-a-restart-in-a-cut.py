"""Two sites of two servers are cut apart, and s0 restarts with a clock that is a minute ahead. A
password is set on s0, and three seconds later another in the other site. (Control: the clock is
right.)

Expected: the later password signs in. Seen: the earlier one does.

Cause: AgreedClock needs two other clocks to outvote its own, and s0 has heard only one since it
started.
"""

import time

from clock_lib import start_with_clock
from lib import FAULT, SET, Lab, Stop, case, check, person, ssha, until, user


@case
def main():
    with Lab(
        4, sites=2, entries=[person("ann")], heap="512m", settings=["cache-size=64M"]
    ) as lab:
        _, other = lab.split()
        lab("stop", "s0")
        start_with_clock(lab, "s0", 60 if FAULT else 0)
        fast, earlier = lab.admin("s0"), SET(user("ann"), userPassword=ssha("earlier"))
        if not until(lambda: fast.answer(earlier).code == 0):
            raise Stop("s0 saves nothing in the cut")
        time.sleep(3)
        other.must(SET(user("ann"), userPassword=ssha("later")))
        lab("heal")
        lab.settle()
        working = [
            password
            for password in ("earlier", "later")
            if lab.signs_in("s1", user("ann"), password) == 0
        ]
    check(working == ["later"], "a later saved write lost to an earlier one")
    return f"the password that signs in: {working}"
