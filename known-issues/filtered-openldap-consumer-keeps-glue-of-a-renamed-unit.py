"""An OpenLDAP consumer copies the members of a group. Of ou=a, which has been renamed once, its child
ou=b and its grandchild ou=c, only the last is a member. Then ou=a joins too. (Control: ou=b is a
member from the start.)

Expected: no cn=UUID entry is left. Seen: hidden glue of that name stays.

Cause: the stand-in for ou=a takes OpenLDAP's own glue for ou=b along. That glue stays when ou=c moves
out, so the stand-in and its shelf cannot be deleted.
"""

from lib import ADD, BASE, FAULT, MOD, RENAME, Lab
from lib import case, check, group, person, team, until, user
from slapd_lib import consumer

OLD, A = f"ou=old,{BASE}", f"ou=a,{BASE}"
B, C = f"ou=b,{A}", f"ou=c,ou=b,{A}"


def unit(dn):
    return dn, {"objectClass": "organizationalUnit", "ou": dn.split(",")[0][3:]}


def join(*members):
    return MOD(group("vpn"), "add", "member", list(members))


@case
def main():
    entries = [person("ann"), person("bob"), unit(OLD), team("vpn", user("ann"))]
    with Lab(2, entries=entries, heap="400m") as lab:
        admin = lab.admin()
        for request in RENAME(OLD, A), ADD(unit(B)), ADD(unit(C)):
            admin.must(request)
        admin.must(join(C) if FAULT else join(B, C))
        with consumer(lab, wanted=f"(memberOf={group('vpn')})") as slapd:
            slapd.await_entry(C)
            for dn in A, user("bob"):
                admin.must(join(dn))
                slapd.await_entry(dn)
            check(until(lambda: not slapd.has_shelf(), 5), "the consumer keeps glue")
