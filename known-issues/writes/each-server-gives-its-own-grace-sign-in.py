"""pwdGraceAuthNLimit is 1, and twenty passwords have expired. Each is sent to the three
servers of a site, one right after the other's answer. (Control: three times to one
server.)

Expected: each signs in once.

Today: most sign in two or three times, with every server up.

Cause: GraceSignIns.take answers before its write of pwdGraceUseTime is saved, and
counts from this server's memory meanwhile.
"""

import time

from kit.base import BIND, FAULT, SET, Stop, case, check, person, ssha
from kit.signin import Tiny
from kit.specs import set_policy


@case
def main():
    people = [person(f"p{n}") for n in range(20)]
    with Tiny(3, entries=people) as lab:
        admin = lab.admin()
        set_policy(admin, pwdMaxAge="1", pwdGraceAuthNLimit="1")
        admin.save(SET(dn, userPassword=ssha("pw")) for dn, _ in people)
        time.sleep(3)
        lines = [lab.client(name if FAULT else "s0") for name in lab.ports]
        counts = [
            sum(line.answer(BIND(dn, "pw")).code == 0 for line in lines)
            for dn, _ in people
        ]
        if not all(counts):
            raise Stop("an expired password gets no grace sign-in")
        check(max(counts) == 1, "expired passwords sign in more often than the limit")
    return f"{sum(n > 1 for n in counts)} of {len(people)} expired passwords sign in more than once"
