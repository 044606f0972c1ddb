"""Two sites of two. During a WAN cut, one site gives its multi-valued attribute `desk` a
new first name, as NAME ( 'seat' 'desk' ), and replaces an entry's values by 1. The other
site then replaces them by 2. The cut heals.

Expected: the later replace removes the earlier value: 2.

Today: the entry has both 1 and 2, on every server. A later delete misses the value
likewise. The control gives the new name as the second one.

Cause: a record keeps stamps by the first name that the writer knew. ShownValues.join
cannot tell these two from two attributes that a definition has made one.
"""

import time

from kit.base import FAULT, MOD, SET, case, check, person, user
from kit.core import tiny_lab
from kit.known import SWAP, heal
from kit.sites import steady

ANN = user("ann")


def definition(names):
    return f"( 1.3.6.1.4.1.99999.1 NAME {names} EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )"


@case
def main():
    with tiny_lab(
        4, 2, entries=[person("ann", objectClass=["inetOrgPerson", "extensibleObject"])]
    ) as lab:
        steady(lab)
        lab.admin().save(
            [
                MOD("cn=schema", "add", "attributeTypes", definition("'desk'")),
                SET(ANN, desk="0"),
            ],
            1,
        )
        near, far = lab.split()
        renamed = definition("( 'seat' 'desk' )" if FAULT else "( 'desk' 'seat' )")
        near.save(
            [
                SWAP("cn=schema", "attributeTypes", definition("'desk'"), renamed),
                SET(ANN, desk="1"),
            ],
            1,
        )
        time.sleep(0.2)
        far.must(SET(ANN, desk="2"))
        entry = heal(lab)[ANN]
        desks = entry.get("seat") or entry.get("desk")
        check(desks == ["2"], "the later replace did not win the attribute whole")
    return f"after the heal the values are {desks}"
