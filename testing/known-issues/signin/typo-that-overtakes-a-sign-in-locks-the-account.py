"""`pwdMaxFailure` is 3. Ann mistypes twice in one site, signs in at the other, and mistypes
again in the first before the news of her sign-in has crossed. (Control: after it has.)

Expected (docs/security.md): only wrong passwords in a row lock an account.

Today: she is locked out.

Cause: GuessCounts.succeeded only announces a sign-in, and a lockout stands when that news
arrives.
"""

import time

from kit.base import FAULT, Stop, case, check, person, user
from kit.signin import Tiny, set_policy
from kit.sites import Network


@case
def main() -> str:
    ann = user("ann")
    with Tiny(4, sites=2, entries=[person("ann")]) as lab, Network(lab, 2) as network:
        set_policy(lab.admin(), pwdMaxFailure="3")
        lab.settle()
        for typo in "one", "two":
            lab.signs_in("s0", ann, typo)
        time.sleep(2)
        network.wan(delay=1)
        if lab.signs_in("s1", ann):
            raise Stop("her right password is refused")
        time.sleep(0 if FAULT else 4)
        lab.signs_in("s0", ann, "three")
        time.sleep(4)
        code = lab.signs_in("s0", ann)
        check(code == 0, "typos that were not in a row have locked her out")
    return f"her next sign-in gets {code}"
