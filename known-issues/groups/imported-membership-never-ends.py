"""An LDIF file has a group with a member whose ratchetMemberEnd has passed, written as
docs/ldap.md shows it. It is imported, and the group is given a role. (Control: the
group is added over LDAP.)

Expected: the member has no role, or the import refuses the file.

Today: the import only notes a fault of the schema. The group shows the end, and the
member stays, with the role, for good.

Cause: EndedMembers finds ends by the class ratchetTimedGroup, which only MemberEndEdits
adds, and an import does not pass through that.
"""

import time

from kit.base import (
    ADD,
    FAULT,
    PEOPLE,
    Refused,
    SET,
    case,
    check,
    person,
    role,
    team,
    user,
)
from kit.signin import Tiny


@case
def main():
    ann, locums = user("ann"), team(
        "locums",
        user("ann"),
        user("bob"),
        ratchetMemberEnd="20200101000000Z " + user("ann"),
    )
    try:
        with Tiny(entries=[person("ann"), person("bob")] + [locums] * FAULT) as lab:
            admin = lab.admin()
            admin.save(
                [ADD(locums)] * (not FAULT)
                + [ADD(role("subtree-administrator", locums[0]))]
            )
            time.sleep(5)
            written = (
                lab.client("s0", ann, "pw")
                .answer(SET(PEOPLE, description="by ann"))
                .code
            )
            check(written == 50, f"a write by the role gets {written}")
            check(
                ann not in admin.get(locums[0], "member")["member"],
                "she is still a member",
            )
    except Refused:
        return "the import refuses the file"
    return f"a write by the ended member gets {written}"
