"""Three servers. One dies, and then another restarts.

Expected: two of three voters are up, so conditional writes go on.

Today: they are refused until the third is back or removed. The control has no restart.

Cause: the restarted voter cannot prove that it has forgotten no vote for another owner.
See journal/waits-that-no-rule-ends.md.
"""

import time

from kit.base import FAULT, SET, case, check, person, until, user
from kit.core import IF, tiny_lab
from kit.sites import steady


@case
def main():
    with tiny_lab(3, entries=[person("ann")]) as lab:
        steady(lab)
        lab.kill("s2")
        time.sleep(8)
        if FAULT:
            lab.kill("s1")
            lab("start", "s1")
            time.sleep(5)
        client = lab.admin("s1")

        def write():
            return client.do(SET(user("ann"), title="nurse"), IF("(uid=ann)")).code

        until(lambda: write() == 0, 30, 1)
        code = write()
    check(code == 0, "conditional writes have stopped")
    return f"a conditional write got {code}"
