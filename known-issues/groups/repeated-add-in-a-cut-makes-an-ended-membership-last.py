"""Ann is an administrator through a group. While two sites are cut apart, one ends her
membership in two seconds. After that time a job in the other site, where she is a member
all along, repeats her add with the permissive control. (Control: it does so before.)

Expected (docs/ldap.md): a repeated add of a member changes no end, so she has no role.

Today: after the heal she is a member and an administrator for good, and the end is gone.

Cause: StoredEnd.countsFor takes every add that is later than the end for a new
membership, though this one began none and so has marked no break.
"""

import time

from kit.base import ADD, FAULT, MOD, PEOPLE, SET, case, check, group, person
from kit.base import role, team, user
from kit.signin import Tiny, moment
from ldap.controls import LDAPControl

PERMISSIVE = LDAPControl("1.2.840.113556.1.4.1413", True)


@case
def main() -> str:
    ann, admins = user("ann"), group("admins")
    entries = [person("ann"), person("bob"), team("admins", ann, user("bob"))]
    with Tiny(4, sites=2, entries=entries) as lab:
        lab.admin().must(ADD(role("administrator", admins)))
        north, south = lab.split()
        end = f"{moment(2 if FAULT else 7)} {ann}"
        north.must(MOD(admins, "add", "ratchetMemberEnd", end))
        time.sleep(4 if FAULT else 0)
        south.must(MOD(admins, "add", "member", ann), PERMISSIVE)
        time.sleep(8)
        lab("heal")
        lab.settle()
        code = lab.client("s0", ann, "pw").answer(SET(PEOPLE, description="ann")).code
        check(code == 50, "she is an administrator again")
    return f"after her end, a write by the role gets {code}"
