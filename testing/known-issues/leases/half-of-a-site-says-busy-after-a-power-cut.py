"""s0 and s2 are one site, and s1 is another. All three lose power, and s2 stays down.

Expected: s0 is half of its site and reaches most voters, so it goes on.

Today: it says busy (51) until s2 is back or removed. In the control only s2 is lost.

Cause: nothing shows that s1 has not forgotten a vote by which s2 went on without s0
(Electorate.isSureMajority). See journal/waits-that-no-rule-ends.md.
"""

from kit.base import FAULT, case, check, person, until, user
from kit.core import tiny_lab
from kit.sites import steady


@case
def main():
    with tiny_lab(3, 2, [person("ann")]) as lab:
        steady(lab)
        lab.kill(*(lab.ports if FAULT else ["s2"]))
        if FAULT:
            lab("start", "s0", "s1")
        until(lambda: lab.signs_in("s0", user("ann")) == 0, 40, 1)
        code = lab.signs_in("s0", user("ann"))
    check(code == 0, "half of a site that reaches most voters does not answer")
    return f"the sign-in got {code}"
