"""In a cut, one site redefines `deputy` as text. The other adds a value. Then the first adds the
same value and deletes it. (Control: no redefinition.)

Expected: after the heal the later delete wins. Seen: the value is there.

Cause: the add is stored as an ID and the delete as text, and NameBinder.unbind ends only the
forms that its server has.
"""

import time

from lib import FAULT, MOD, case, check, person, redefine, user
from sites_lib import small_lab, steady

DEPUTY = "( 1.3.6.1.4.1.32473.1 NAME 'deputy' SUP %s )"


@case
def main():
    ann = person("ann", objectClass=["inetOrgPerson", "extensibleObject"])
    with small_lab(4, 2, [ann, person("al")]) as lab:
        steady(lab)
        lab.admin().must(
            MOD("cn=schema", "add", "attributeTypes", DEPUTY % "distinguishedName")
        )
        here, there = lab.split()
        if FAULT:
            here.must(redefine(DEPUTY % "distinguishedName", DEPUTY % "name"))
        there.must(MOD(user("ann"), "add", "deputy", user("al")))
        time.sleep(0.5)
        for how in "add", "delete":
            here.must(MOD(user("ann"), how, "deputy", user("al")))
        lab("heal")
        left = lab.settle()[user("ann")].get("deputy")
    check(not left, "the later delete lost")
    return f"deputy is {left}"
