"""A power cut stops all three servers, and an account ends while they are off. Two come
back, and one of those has a clock that is a day slow.

Expected: the ended account signs in nowhere. A server that does not know the time may
say busy or unavailable to it.

Today: the server with the slow clock signs it in for as long as the third stays away,
and passes /ready. In the control its clock is right.

Cause: ClusterClock.millis falls back on the machine's clock, and sign-ins do not ask
isKnown.
"""

import time

from kit.base import FAULT, SET, case, check, person, until, user
from kit.core import tiny_lab
from kit.known import start_with_clock
from kit.recovery import generalized
from kit.sites import steady


@case
def main():
    with tiny_lab(3, entries=[person("locum"), person("staying")]) as lab:
        steady(lab)
        lab.admin().must(SET(user("locum"), pwdEndTime=generalized(12)))
        ends = time.time() + 12
        lab.settle()
        lab.kill(*lab.ports)
        time.sleep(max(0, ends + 2 - time.time()))
        start_with_clock(lab, "s0", -86400 * FAULT)
        lab("start", "s1")
        until(lambda: lab.serves("s0") and lab.serves("s1"), 30)
        time.sleep(10)
        codes = {name: lab.signs_in(name, user("locum")) for name in ("s0", "s1")}
        ready = lab.http("s0", "/ready")[0]
        check(0 not in codes.values(), "an account signs in after its pwdEndTime")
        lab("start", "s2")
        check(
            until(
                lambda: all(
                    lab.signs_in(name, user("staying")) == 0 for name in lab.ports
                )
            ),
            "a valid account is refused once all are back",
        )
    return f"the ended account gets {codes}, and /ready of s0 gives {ready}"
