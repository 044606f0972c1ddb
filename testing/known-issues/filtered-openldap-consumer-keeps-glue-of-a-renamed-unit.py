"""An OpenLDAP consumer copies the entries with one description. Of ou=a, which has been renamed once,
its child ou=b and its grandchild ou=c, only the last has it. Then ou=a gets it too. (Control: ou=b
has it from the start.)

Expected: no cn=UUID entry is left. Seen: hidden glue of that name stays.

Cause: the placeholder for ou=a takes OpenLDAP's own glue for ou=b along. That glue stays when ou=c moves
out, so the placeholder and its shelf cannot be deleted.
"""

import consumer
import ldap
from case import FAULT, case
from entries import BASE, Call, Entry, add, entry, person, user
from small_lab import small_lab

OLD, A = f"ou=old,{BASE}", f"ou=a,{BASE}"
B, C = f"ou=b,{A}", f"ou=c,ou=b,{A}"
# Without Bob's parent, OpenLDAP would end its search at him, and so cut the round.
WANTED = "(|(description=vpn)(ou=people))"


def unit(dn: str) -> Entry:
    return entry(dn, objectClass="organizationalUnit", ou=dn.split(",")[0][3:])


def join(dn: str) -> Call:
    return lambda link: link.modify_s(dn, [(ldap.MOD_REPLACE, "description", b"vpn")])


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann"), person("bob"), unit(OLD)]) as lab:
        lab.save("s0", lambda link: link.rename_s(OLD, "ou=a"))
        for dn in B, C:
            lab.save("s0", add(unit(dn)))
        for dn in [C] if FAULT else [B, C]:
            lab.save("s0", join(dn))
        with consumer.running(lab, wanted=WANTED) as log:
            consumer.await_entry(C)
            for dn in A, user("bob"):
                lab.save("s0", join(dn))
                consumer.await_entry(dn)
            return consumer.loses_its_glue(log)
