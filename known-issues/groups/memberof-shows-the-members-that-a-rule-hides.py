"""A read rule hides `member` of the groups, so that only the personnel office knows who is
in "under-investigation". Bob, who has no role, searches by `memberOf`. (Control: the rule
hides the groups' whole entries.)

Expected: "What a read rule covers can be read only by administrators and by those whom it
admits" (docs/security.md). Its list of what still shows does not have `memberOf`.

Today: Bob cannot read `member`, but `(memberOf=GROUP)` lists the same entries, and each
person's `memberOf` names the group.

Cause: ReadAccess.attribute asks only about `memberOf` in the person's own entry, and
HiddenNames only whether the group's entry is hidden. Neither asks about its `member`, as
ReadAccess does for ratchetMemberEnd.
"""

from kit.access import read_rule
from kit.base import ADD, FAULT, GROUPS, Stop, case, check, group, person, team, user
from kit.signin import Tiny


@case
def main() -> str:
    ann, name = user("ann"), "under-investigation"
    with Tiny(entries=[person("ann"), person("bob"), team(name, ann)]) as lab:
        covered = {"ratchetAttribute": "member"} if FAULT else {}
        lab.admin().must(ADD(read_rule("hide", ratchetScope=GROUPS, **covered)))
        bob = lab.client("s0", user("bob"), "pw")
        if bob.find(f"(member={ann})"):
            raise Stop("the rule hides nothing")
        listed, shown = bob.find(f"(memberOf={group(name)})"), bob.get(ann, "memberOf")
        check(not listed and not shown, "Bob learns the hidden members")
    return f"the search lists {listed}, and Ann's entry shows {shown}"
