"""`mail` is unique. While two sites are cut apart, each gives one address to another
person. (Control: there is no cut.)

Expected (docs/ldap.md): no two entries get one value of a unique attribute.

Today: both writes succeed, and both people keep the address after the heal.

Cause: a server that has had no line to the owner for 10 s checks by itself, so that a
cut-off site can go on adding people.
"""

from kit.base import FAULT, SET, case, check, person, user
from kit.core import unique
from kit.signin import Tiny


@case
def main() -> str:
    mail = "ward@fernwood.example"
    with Tiny(4, sites=2, entries=[person("ann"), person("bob")]) as lab:
        unique(lab, "mail")
        north, south = lab.split() if FAULT else (lab.admin("s0"), lab.admin("s1"))
        north.must(SET(user("ann"), mail=mail))
        code = south.answer(SET(user("bob"), mail=mail)).code
        lab("heal")
        lab.settle()
        holders = lab.admin().find(f"(mail={mail})")
        check(len(holders) == 1, "two people have one address")
    return f"the second write gets {code}, and {len(holders)} entries have the address"
