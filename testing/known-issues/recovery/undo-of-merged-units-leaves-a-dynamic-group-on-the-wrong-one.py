"""A dynamic group takes the people of ou=icu. A job deletes that unit with its people, and renames
ou=ward to ou=icu. The operator undoes the job. (Control: the job renames it to ou=east.)

Expected (docs/history.md): both units are back, and the group has the people of ou=icu again, as
in 0.6.0.

Today: the undo exits 0, and the group's URL names ou=ward, whose people are now its members. It
takes a URL that was imported or written before format 5, and the cluster's first rename under that
format.

Cause: BoundUrls.shown lets a plain URL pass over every holder of its name that left before
FormerNames.firstRename, and so over the deleted unit, also once that is undeleted.
"""

from ldap.controls import LDAPControl

from kit.base import BASE, DELETE, FAULT, RENAME, Lab, case, check, group
from kit.known import below, unit
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo

ICU, WARD = unit("icu"), unit("ward")
TREE_DELETE = LDAPControl("1.2.840.113556.1.4.805", True)


@case
def main() -> str:
    url = f"ldap:///{ICU[0]}??sub?(sn=*)"
    nurses = group("icu"), {"objectClass": "groupOfURLs", "cn": "icu", "memberURL": url}
    entries = [ICU, WARD, below(ICU[0], "ann"), below(WARD[0], "bob"), nurses]
    with Lab(2, entries=[*JOB_ENTRIES, *entries], **SMALL) as lab:
        admin, author = lab.admin(), job(lab)
        before = admin.get(nurses[0], "member", "memberURL")
        since = now()
        author.must(DELETE(ICU[0]), TREE_DELETE)
        author.must(RENAME(WARD[0], ICU[0] if FAULT else f"ou=east,{BASE}"))
        code, _ = undo(lab, since, "--server", "s0")
        after = admin.get(nurses[0], "member", "memberURL")
        check(after == before, "the group has other members")
        return f"undo exits {code}, and the group has {after}"
