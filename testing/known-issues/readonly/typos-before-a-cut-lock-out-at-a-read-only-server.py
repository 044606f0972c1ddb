"""`pwdMaxFailure` is 3. Three times, Ann mistypes her password at a read-only server that has
its source, and then signs in at a full server. The read-only server is then cut off, and she
signs in there. (Control: her right sign-ins are at the read-only server.)

Expected: only wrong passwords "in a row" lock (docs/security.md).

Today: she gets (49) until that server's own lockout ends, or the cut does.

Cause: a read-only server counts wrong passwords too, and hears of no sign-in elsewhere.
"""

from kit.base import FAULT, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        set_policy(lab.admin(), pwdMaxFailure="3")
        join_read_only(lab, "clinic")
        for n in range(3):
            lab.signs_in("r1", ann, f"typo{n}")
            if lab.signs_in("s0" if FAULT else "r1", ann):
                raise Stop("her right password is refused")
        lab("partition", "r1")
        if not until(lambda: metric(lab, "r1", "read_only_linked") == 0, 60):
            raise Stop("it still has a source")
        code = lab.signs_in("r1", ann)
        check(not code, "an account that is not locked is refused")
    return f"in the cut her sign-in gets {code}"
