"""`pwdMaxFailure` is 3, and a lockout lasts an hour. A read-only server is cut off. Three wrong
passwords lock Ann out there. The server is stopped and started, still cut off, and her password is
tried again. (Control: no restart.)

Expected: a cut-off read-only server has "a lockout of its own" (docs/read-only.md), and a lockout
outlasts a restart.

Today: she signs in. Each restart also gives a guesser all his tries again.

Cause: Lockouts keeps a lockout in `unsaved` until it is written to the entry, which a read-only
server never does. Nothing else puts it on the disk.
"""

from kit.base import FAULT, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        join_read_only(lab, "clinic")
        set_policy(lab.admin("r1"), pwdMaxFailure="3", pwdLockoutDuration="3600")
        lab("partition", "r1")
        if not until(lambda: metric(lab, "r1", "read_only_linked") == 0):
            raise Stop("it still has a source")
        codes = [lab.signs_in("r1", ann, word) for word in ("pw", "a", "b", "c", "pw")]
        if codes != [0, 49, 49, 49, 49]:
            raise Stop(f"the guesses do not lock her out: {codes}")
        if FAULT:
            lab("stop", "r1")
            lab("start", "r1")
        if not until(lambda: lab.serves("r1")):
            raise Stop("it does not serve")
        code = lab.signs_in("r1", ann)
        check(code == 49, "a locked account signs in")
    return f"within her lockout, her sign-in gets {code}"
