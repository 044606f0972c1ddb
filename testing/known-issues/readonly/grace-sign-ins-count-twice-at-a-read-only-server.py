"""`pwdGraceAuthNLimit` is 6, and Ann's password has expired. She signs in three times at a
read-only server that has its source. It is then cut off, and she goes on signing in there.
(Control: her first three sign-ins are at a full server.)

Expected: she has three sign-ins of grace left (docs/security.md), as the last answer told her.

Today: the first one in the cut gets (49).

Cause: SignIns.ofOwn first checks the password here, where GraceSignIns.take notes a use with a
random time. The source then saves the same sign-in with another time, and `take` adds both up.
"""

import time

from kit.base import FAULT, SET, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        join_read_only(lab, "clinic")
        admin = lab.admin("r1")
        set_policy(admin, pwdMaxAge="2", pwdGraceAuthNLimit="6", pwdMustChange="FALSE")
        admin.must(SET(ann, userPassword="new-password"))
        time.sleep(4)
        for _ in range(3):
            if lab.signs_in("r1" if FAULT else "s0", ann, "new-password"):
                raise Stop("she has no grace")
        time.sleep(2)
        if len(admin.get(ann, "pwdGraceUseTime").get("pwdgraceusetime", [])) != 3:
            raise Stop("her entry does not show three uses")
        lab("partition", "r1")
        if not until(lambda: metric(lab, "r1", "read_only_linked") == 0):
            raise Stop("it still has a source")
        codes = [lab.signs_in("r1", ann, "new-password") for _ in range(4)]
        check(codes == [0, 0, 0, 49], "she does not have three sign-ins left")
    return f"in the cut her sign-ins get {codes}"
