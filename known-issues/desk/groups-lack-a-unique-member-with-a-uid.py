"""A group lists Ann by a `uniqueMember` that has a UID behind her name. The help desk opens
her page. (Control: the value has no UID.)

Expected (docs/help-desk.md): the page lists her groups.

Today: it lists none.

Cause: DeskView.holding looks for her bare name, which does not match a value with a UID.
"""

from kit.base import ADMIN, FAULT, case, check, group, person, user
from kit.signin import Desk, Tiny


@case
def main() -> str:
    ward = group("ward"), {
        "objectClass": "groupOfUniqueNames",
        "cn": "ward",
        "uniqueMember": user("ann") + "#'0101'B" * FAULT,
    }
    with Tiny(entries=[person("ann"), ward]) as lab:
        groups = Desk(lab, ADMIN, lab.password).person(user("ann"))["groups"]
        check(len(groups) == 1, "her group is missing")
    return f"the page lists {len(groups)} groups"
