"""Two regions of two sites each, joined by a line of 2 Mbit/s. A rule makes `mail` unique.
Nothing fails, and no site counts as cut off. A client in the region without the owner
saves a photo of 6 MB. It then adds an account. After that has been answered, the owner
itself is sent another with the same address.

Expected: at most one succeeds. "If the owner is in reach and cannot take the write, it
gets unavailable (52)."

Today: both succeed. It is the fixed case photo-on-a-clinics-line-..., with one of the
two adds made behind the slow line. The control leaves out the photo.

Cause: the OwnerAsk is behind the photo, so the search stays PENDING on a live link.
Forwarding.advance turns a request away only if it had `reached` an owner, and otherwise
fails it as out of reach, which Update.route takes as leave to check alone. The owner's
wave skips that region meanwhile.
"""

import os
import time

from kit.base import ADD, FAULT, SET, Stop, case, check, person, timed, until, user
from kit.core import find_owner, tiny_lab, unique
from kit.sites import Network, metric, steady


class Regions(Network):
    def crosses(self, a, b):
        return int(a[1:]) // 2 != int(b[1:]) // 2


@case
def main():
    with tiny_lab(4, 4, [person("ann")]) as lab, Regions(lab, 4) as network:
        steady(lab)
        unique(lab, "mail")
        network.wan(mbit=2, delay=0.04)
        time.sleep(20)  # for the sites to measure their lines
        owner = find_owner(lab)
        desks = lab.admin(owner), lab.admin(f"s{(int(owner[1:]) + 2) % 4}")
        if not until(
            lambda: timed(lambda: desks[1].must(SET(user("ann"), title="near?")))[1]
            < 0.07,
            90,
            0.5,
        ):
            raise Stop("the far site does not save in its neighbour")
        if (
            FAULT
            and timed(
                lambda: desks[1].must(SET(user("ann"), jpegPhoto=os.urandom(6 << 20)))
            )[1]
            > 6
        ):
            raise Stop("the photo has crossed already")
        codes = [
            desks[n].answer(ADD(person(f"new{n}", mail="new@example.org"))).code
            for n in (1, 0)
        ]
        cut_off = sum(metric(lab, name, "site_cut_off") for name in lab.ports)
        lab.settle()
        holders = desks[0].find("(mail=new@example.org)")
    check(len(holders) <= 1, "two entries got one unique value")
    return f"the adds got {codes}, {len(holders)} entries have the address, and {cut_off:.0f} sites were cut off"
