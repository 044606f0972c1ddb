"""0.6.0 imports a group in which Ann's membership has an end. Both servers are upgraded,
and lose power a few seconds later. (Control: they keep running.) It needs a built 0.6.0.

Expected: the end takes effect, as it does in the control within half a minute.

Today: she stays a member, beside an end that has passed.

Cause: UnmarkedGroups first runs 10 to 30 s after a start, and noteFormat takes a start on
format 5 as proof that the groups were marked. Nothing stores that the work is still owed.
"""

import os

from kit.base import FAULT, SET, Stop, case, check, group, person, team, until, user
from kit.signin import Tiny, moment

NEW, OLD = os.getcwd(), os.path.abspath(
    "target/releases/c6c84ed52af70a0804128a5bdc7ff029f39b9b87"
)


@case
def main() -> str:
    if not os.path.exists(OLD + "/ratchet"):
        raise Stop("this needs a built checkout of 0.6.0")
    ann = user("ann")
    locums = team("locums", ann, user("bob"), ratchetMemberEnd=f"{moment(10)} {ann}")
    os.chdir(OLD)
    with Tiny(2, entries=[person("ann"), person("bob"), locums]) as lab:
        lab("stop", *lab.ports)
        os.chdir(NEW)
        lab("start", *lab.ports)
        if not until(lambda: "uses format 5" in lab.log("s0")):
            raise Stop("the cluster keeps its format")
        lab.admin().must(SET(ann, title="locum"))
        if FAULT:
            lab.kill(*lab.ports)
            lab("start", *lab.ports)
        admin = lab.admin()
        left = until(lambda: ann not in admin.get(group("locums"), "member")["member"])
        check(left, "her end has no effect")
    return "she has left" if left else "she is still a member a minute later"
