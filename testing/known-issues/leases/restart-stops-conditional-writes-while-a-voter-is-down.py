"""Three servers. One dies, and then another restarts.

Expected: two of three voters are up, so conditional writes go on.

Today: they are refused until the third is back or removed. The control has no restart.

Cause: the restarted voter cannot prove that it has forgotten no vote for another owner.
See journal/waits-that-no-rule-ends.md.
"""

import time

from case import FAULT, case, until
from entries import person, replace, user
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(3, [person("ann")]) as lab:
        lab.crash("s2")
        time.sleep(8)
        if FAULT:
            lab.crash("s1")
            lab.lab("start", "s1")
            time.sleep(5)
        client = lab.admin("s1")
        write = replace(user("ann"), only_if="(uid=ann)", title="nurse")
        until(lambda: client.do(write).code == 0, 30)
        code = client.do(write).code
    return code == 0, f"a conditional write got {code}"
