"""A read rule hides Ann's entry. Bob, who has no role, reads a group that lists her in
`memberUid`. (Control: it lists her in `member`.)

Expected (docs/security.md): what a read rule covers can be read only by administrators and
by those whom it admits.

Today: Bob reads her name.

Cause: HiddenNames looks only at values that name an entry. A `memberUid` is plain text,
which may stand for any number of entries, or for none.
"""

from kit.access import read_rule
from kit.base import ADD, FAULT, Stop, case, check, group, person, team, user
from kit.signin import Tiny


@case
def main() -> str:
    posix = {"objectClass": "posixGroup", "cn": "ward", "gidNumber": "7"}
    ward = (
        (group("ward"), {**posix, "memberUid": ["ann", "bob"]})
        if FAULT
        else team("ward", user("ann"), user("bob"))
    )
    with Tiny(entries=[person("ann"), person("bob"), ward]) as lab:
        lab.admin().must(ADD(read_rule("hide", ratchetScope=user("ann"))))
        bob = lab.client("s0", user("bob"), "pw")
        if bob.find("(uid=ann)"):
            raise Stop("the rule hides nothing")
        shown = bob.get(group("ward"), "member", "memberUid")
        check("ann" not in str(shown), "Bob reads the hidden name")
    return f"Bob is shown {shown}"
