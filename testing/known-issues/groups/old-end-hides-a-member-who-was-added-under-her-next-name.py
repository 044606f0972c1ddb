"""Ann's membership has ended. Later a job adds `uid=alee` to the group, and then renames Ann to that
name. (Control: her first membership was removed, and had no end.)

Expected (docs/ldap.md): a value that waits for its entry names the one that takes its name, and an
end "does not pass to a new membership that begins ... after the end itself".

Today: at the rename the saved value vanishes from the group, and Ann is no member.

Cause: an ended member stays stored until every server has seen it go, here for as long as one is
down. MemberEditor.dropIfEnded renews only a value that names an entry when it is added, so
GroupEnds.hasEnded hides the waiting value too once it names Ann.
"""

from kit.base import FAULT, MOD, RENAME, case, check, group, person, team, until, user
from kit.signin import Tiny, moment


@case
def main() -> str:
    ann, alee, ward = user("ann"), user("alee"), group("ward")
    entries = person("ann"), person("bob"), team("ward", user("bob"), ann)
    with Tiny(3, entries=entries) as lab:
        lab.settle()
        lab.kill("s2")
        admin = lab.admin()
        if FAULT:
            admin.must(MOD(ward, "add", "ratchetMemberEnd", f"{moment(2)} {ann}"))
        else:
            admin.must(MOD(ward, "delete", "member", ann))
        until(lambda: "ratchetmemberend" not in admin.get(ward, "ratchetMemberEnd"))
        admin.must(MOD(ward, "add", "member", alee))
        admin.must(RENAME(ann, alee))
        members = admin.get(ward, "member")["member"]
        check(alee in members, "a saved member is missing")
    return f"the group has {len(members)} members"
