"""No fault. Two sites are 100 ms apart, and a rule makes mail unique. A unit of 20 people
is deleted. An operator undeletes it, in the site that does not have the owner of
conditional writes. Once the unit is back, a client in the other site gives the 20
addresses to new accounts. This is done five times.

Expected: no two entries have one address. Of an add and an undelete that race, one is
refused.

Today: both succeed for those that cross on the line. In the control the client waits
until the undelete has ended.

Cause: undelete, undo, recover and follow check a unique rule on their own server, and
never go to the owner.
"""

import collections

from ldap.controls import LDAPControl

from kit.base import (
    ADD,
    DELETE,
    FAULT,
    GROUPS,
    READ,
    SET,
    Stop,
    case,
    check,
    later,
    person,
    ratchet,
    until,
)
from kit.core import find_owner, tiny_lab, unique
from kit.known import below, unit
from kit.sites import Network, steady

WARDS = {
    unit(f"ward{ward}")[0]: [f"{ward}-{n}" for n in range(20)] for ward in range(5)
}


@case
def main():
    entries = [unit(dn[3:8]) for dn in WARDS] + [
        below(dn, f"old{n}", mail=f"{n}@fernwood.example")
        for dn, people in WARDS.items()
        for n in people
    ]
    with tiny_lab(4, 2, entries) as lab, Network(lab, 2) as network:
        network.wan(delay=0.05)
        steady(lab)
        unique(lab, "mail")
        lab.admin().must(SET(GROUPS, description="ready"))
        for dn in WARDS:
            lab.admin().must(DELETE(dn), LDAPControl("1.2.840.113556.1.4.805", True))
        owner = find_owner(lab)
        adder, far, results = (
            lab.admin(owner),
            f"s{(int(owner[1:]) + 1) % 4}",
            collections.Counter(),
        )
        cluster = (
            "--server",
            far,
            "--url",
            f"http://127.0.0.1:{lab.ports[far] + 660}",
            "--credentials",
            lab.dir / "credentials",
        )
        lab.settle()
        for dn, people in WARDS.items():
            undeleting = later(ratchet, "undelete", dn, "--subtree", *cluster)
            if not until(lambda: adder.do(READ(dn, "1.1")).code == 0, 30, 0.005):
                raise Stop("the unit is not back: " + undeleting.result()[1])
            if not FAULT:
                undeleting.result()
            results.update(
                reply.code
                for reply in adder.many(
                    ADD(person(f"new{n}", mail=f"{n}@fernwood.example")) for n in people
                )
            )
            undeleting.result()
        held = collections.Counter(
            mail for entry in lab.settle().values() for mail in entry.get("mail", [])
        )
    twice = sum(count > 1 for count in held.values())
    check(not twice, "two entries have one unique value")
    return f"{twice} of {len(held)} addresses are held twice, and the adds got {dict(results)}"
