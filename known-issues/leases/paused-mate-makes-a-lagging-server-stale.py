"""One site of six. s3 is paused for 1 s, and neither of its clocks shows it. Meanwhile
s2's disk stalls, s0 saves a new password, and a client then signs in on s2 with the old
one. s3 is resumed while s2 holds that request; its disk is slow for a moment. This is
seed 10014194 on real servers.

Expected: s2, which was never paused and whose clocks are right, refuses the old
password or says busy (51).

Today: it signs the client in. The control's pause is one that the clocks show.

Cause: a server that is left out takes one member's word (ReadLeases.isCovered,
Lease.coversAlone). The member says `current` by its own leases (Grantor.grant,
ReadLeases.areValid), which a hidden pause keeps valid. The holder accepts that from a
mate that it has just not heard for a second.
"""

import re
import time

from kit.base import (
    BIND,
    FAULT,
    READ,
    SET,
    Stop,
    case,
    check,
    person,
    ssha,
    until,
    user,
)
from kit.core import Guests, tiny_lab


@case
def main():
    with tiny_lab(
        6, entries=[person("ann", userPassword=ssha("pw0")), person("bob")]
    ) as lab:
        guests, tried, stale, codes = Guests(lab, ["s2", "s3"]), 0, 0, []
        for turn in range(8):
            if not until(
                lambda: re.findall(
                    "members are now (.*)",
                    "".join(
                        sorted(
                            sum((lab.log(n).splitlines(True) for n in lab.ports), [])
                        )
                    ),
                )[-1].count(",")
                == 5,
                40,
                1,
            ):
                raise Stop("the site does not have six members")
            desk, busy, ann = lab.admin("s0"), lab.admin("s3"), lab.client("s2")
            desk.must(SET(user("ann"), userPassword=ssha(f"old{turn}")))
            for n in range(30):
                desk.must(SET(user("bob"), title=str(n)))
                time.sleep(0.1)
            for _ in range(100):
                busy.must(READ(user("bob"), "title"))
                time.sleep(0.01)
            try:
                with guests.paused("s3", 1, FAULT) as in_time:
                    guests.stall("s2"), guests.stall("s3")
                    saved = (
                        desk.do(SET(user("ann"), userPassword=ssha(f"new{turn}"))).code
                        == 0
                    )
                    bind, counts = (
                        ann.send(BIND(user("ann"), f"old{turn}")),
                        saved and in_time(),
                    )
                    while in_time():
                        desk.send(SET(user("bob"), title="meanwhile"))
                        time.sleep(0.002)
                time.sleep(0.3)
            finally:
                guests.stall("s2", False), guests.stall("s3", False)
            codes.append(ann.wait(bind).code)
            tried, stale = tried + counts, stale + (counts and codes[-1] == 0)
            if stale or tried == 5:
                break
    if not tried:
        raise Stop("the new password was never saved within the pause")
    check(
        not stale,
        "a server that was never paused signed a client in with a password that its site had replaced",
    )
    return f"the old password worked in {stale} of {tried} turns (results {codes})"
