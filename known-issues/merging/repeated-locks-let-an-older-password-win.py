"""Two sites of two, with right clocks. A job writes an account's permanent lock 100 times,
as one that loops does. The WAN is cut. One site unlocks the account and resets its
password. Two seconds later the other site resets the password. The cut heals.

Expected: the later password wins.

Today: the earlier one signs in, and the later does not. In the control the lock is
written once.

Cause: LockEdits.leastVersion adds PERMANENT_LEAD (1 s) for each write of the lock, with
no bound, and Attempt.accept waits only for leads under 0.5 s. A change has one version,
so all that is written with the lock, or over it, leads the clock by as much, and beats
later writes of other sites for that long.
"""

import time

from kit.base import FAULT, SET, case, check, person, ssha, user
from kit.core import tiny_lab
from kit.known import heal
from kit.sites import steady

ANN = user("ann")


@case
def main():
    with tiny_lab(4, 2, entries=[person("ann")]) as lab:
        steady(lab)
        lab.admin().save(
            [SET(ANN, pwdAccountLockedTime="000001010000Z")] * (100 if FAULT else 1), 1
        )
        near, far = lab.split()
        near.must(SET(ANN, pwdAccountLockedTime=[], userPassword=ssha("earlier")))
        time.sleep(2)
        far.must(SET(ANN, userPassword=ssha("later")))
        heal(lab)
        codes = [lab.signs_in("s0", ANN, password) for password in ("earlier", "later")]
        check(codes == [49, 0], "the earlier password won")
    return f"the earlier password gets {codes[0]}, and the later {codes[1]}"
