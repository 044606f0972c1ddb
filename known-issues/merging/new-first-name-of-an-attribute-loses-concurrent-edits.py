"""Two sites of two. A site's own attribute `badge` gets a new first name, as NAME (
'doorBadge' 'badge' ). All servers have that change. Any time later the WAN is cut. One
site deletes the value "stolen" from an entry and adds "two". The other adds "three".
The cut heals.

Expected: adds and deletes of different values all hold: one, two, three.

Today: one, stolen, three. A saved add is lost, and a deleted value is back. The control
gives the new name as the second one.

Cause: the first edit of an attribute that is stored under a former name is written as a
replace of all its values (EntryEditor.finish, AttributeEditor.writeWhole), on each
side.
"""

import time

from kit.base import FAULT, MOD, case, check, person, user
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
        renamed = definition(
            "( 'doorBadge' 'badge' )" if FAULT else "( 'badge' 'doorBadge' )"
        )
        lab.admin().save(
            [
                MOD("cn=schema", "add", "attributeTypes", definition("'badge'")),
                MOD(ANN, "add", "badge", ["one", "stolen"]),
                SWAP("cn=schema", "attributeTypes", definition("'badge'"), renamed),
            ],
            1,
        )
        near, far = lab.split()
        near.save(
            [MOD(ANN, "delete", "badge", "stolen"), MOD(ANN, "add", "badge", "two")], 1
        )
        time.sleep(0.2)
        far.must(MOD(ANN, "add", "badge", "three"))
        entry = heal(lab)[ANN]
        badges = entry.get("doorbadge") or entry.get("badge")
        check(
            badges == ["one", "three", "two"],
            "edits of different values did not all hold",
        )
    return f"after the heal the values are {badges}"
