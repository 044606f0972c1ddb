"""`pwdMaxFailure` is 3, and Ann uses only one read-only server. She mistypes her password twice. The
server is cut off for a moment, in which she signs in. Once it has its source again she makes one
more typo, and then gives the right password. (Control: no cut.)

Expected: only wrong passwords "in a row" lock (docs/security.md).

Today: that one typo locks her out on every server.

Cause: SignIns.ofOwn reports a good sign-in only while there is a source, and SignInReports.giveUp
drops those that fail. Nothing tells the next source that the count has ended.
"""

import time

from kit.base import FAULT, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:

        def await_link(linked: bool) -> None:
            if not until(lambda: metric(lab, "r1", "read_only_linked") == linked):
                raise Stop("the link does not follow the cut")

        join_read_only(lab, "clinic")
        set_policy(lab.admin("r1"), pwdMaxFailure="3")
        for typo in "a", "b":
            lab.signs_in("r1", ann, typo)
        if FAULT:
            lab("partition", "r1")
            await_link(False)
        if lab.signs_in("r1", ann):
            raise Stop("her right password is refused")
        lab("heal")
        await_link(True)
        lab.signs_in("r1", ann, "c")
        time.sleep(2)
        codes = {name: lab.signs_in(name, ann) for name in ("s0", "s1", "r1")}
        check(not any(codes.values()), "one typo after a sign-in locks her out")
    return f"her right password gets {codes}"
