"""`mail` is unique. While two sites are cut apart, each gives one address to another
person. (Control: there is no cut.)

Expected (docs/ldap.md): no two entries get one value of a unique attribute.

Today: both writes succeed, and both people keep the address after the heal.

Cause: a server that has had no line to the owner for 10 s checks by itself, so that a
cut-off site can go on adding people.
"""

from case import FAULT, case
from entries import add, entry, find, person, replace, user
from small_lab import small_lab

MAIL = "ward@fernwood.example"
RULE = entry(
    "cn=unique,cn=config", objectClass="ratchetUniqueRule", ratchetAttribute="mail"
)


@case
def main() -> tuple[bool, str]:
    with small_lab(4, [person("ann"), person("bob")], "--sites=2") as lab:
        lab.save("s0", add(RULE))
        lab.settle()
        north, south = lab.split() if FAULT else (lab.admin("s0"), lab.admin("s1"))
        north.must(replace(user("ann"), mail=MAIL))
        code = south.answer(replace(user("bob"), mail=MAIL)).code
        lab.lab("heal")
        lab.settle()
        holders = len(lab.admin().must(find(f"(mail={MAIL})")))
    return (
        holders == 1,
        f"the second write gets {code}, and {holders} entries have the address",
    )
