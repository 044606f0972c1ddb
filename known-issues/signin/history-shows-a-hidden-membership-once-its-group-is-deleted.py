"""A read rule hides the members of one group, which is its scope. Ann joins it, and the group is
deleted. Someone of the help desk opens her history. (Control: the group stays.)

Expected (docs/security.md): a rule that hides a group's `member` also hides that group in `memberOf`.

Today: the history says that she joined it.

Cause: HiddenMemberships.hides(byte[]) judges a deleted group by the nearest entry above its name,
which lies outside the scope.
"""

from kit.access import read_rule
from kit.base import (
    ADD,
    DELETE,
    FAULT,
    MOD,
    case,
    check,
    group,
    person,
    role,
    team,
    user,
)
from kit.signin import Desk, Tiny


@case
def main() -> str:
    ann, secret = user("ann"), group("patients")
    people = [person(uid) for uid in ("ann", "bob", "help")]
    with Tiny(entries=[*people, team("patients", user("bob"))]) as lab:
        admin = lab.admin()
        admin.must(ADD(role("help-desk", user("help"))))
        admin.must(
            ADD(read_rule("hide", ratchetScope=secret, ratchetAttribute="member"))
        )
        admin.must(MOD(secret, "add", "member", ann))
        if FAULT:
            admin.must(DELETE(secret))
        changes = Desk(lab, user("help")).history(ann)["changes"]
        shown = [change["attributes"] for change in changes]
        check(secret not in str(shown), "the help desk reads the hidden membership")
    return f"her history shows {shown}"
