"""No fault. A dynamic group, which an application uses to deny access, has all the people
of ou=agency. The unit is renamed.

Expected: the group has the same people, as a stored group and a rule's scope do. A
refusal of the rename that names the group is right too.

Today: the rename succeeds and the group is empty, so (!(memberOf=...)) admits them. A
new unit of the old name then gives the group its people. The control renames another
unit.

Cause: DynamicGroups keeps the base of a memberURL as text.
"""

from kit.base import ADD, FAULT, RENAME, Stop, case, check, group
from kit.core import tiny_lab
from kit.known import below, unit, values

AGENCY, DENIED = unit("agency"), group("denied")


@case
def main():
    dynamic = DENIED, {
        "objectClass": "groupOfURLs",
        "cn": "denied",
        "memberURL": f"ldap:///{AGENCY[0]}??sub?(objectClass=person)",
    }
    with tiny_lab(2, entries=[AGENCY, unit("other"), below(AGENCY[0], "temp")]) as lab:
        admin = lab.admin()
        admin.must(ADD(dynamic))
        admitted = lambda: admin.find(f"(&(uid=temp)(!(memberOf={DENIED})))")
        if admitted():
            raise Stop("the group lacks its member before the rename")
        code = admin.answer(
            RENAME((AGENCY if FAULT else unit("other"))[0], unit("contractors")[0])
        ).code
        members = values(admin, DENIED, "member")
        check(len(members) == 1, "the group has lost its member")
        check(not admitted(), "a filter that denies the group admits its member")
    return f"the rename got {code}, and the group has {len(members)} of 1 members"
