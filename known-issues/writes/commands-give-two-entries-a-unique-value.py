"""A unique rule covers mail. Two administrators, at the consoles of two servers, give two
people one address at the same moment. "ratchet user add" takes the same route.
(Control: they do it over LDAP.)

Expected: exactly one succeeds. Only undelete, undo, recover and follow are said to
check by themselves.

Today: both succeed in a good part of the tries, with every server up.

Cause: Edits.change passes a write to the owner only if ConditionalWrites.needsOwner.
Update.route also asks Security.claimsUniqueValue.
"""

import collections
import time

from kit.base import ADD, ADMIN, FAULT, SET, Stop, case, check, person, together, user
from kit.signin import Desk, Tiny


@case
def main():
    with Tiny(3, entries=[person("ann"), person("bob")]) as lab:
        lab.admin().must(
            ADD(
                (
                    "cn=unique,cn=config",
                    {"objectClass": "ratchetUniqueRule", "ratchetAttribute": "mail"},
                )
            )
        )
        time.sleep(1)
        sides = [
            (user(uid), lab.admin(name), Desk(lab, ADMIN, lab.password, name))
            for uid, name in (("ann", "s0"), ("bob", "s1"))
        ]
        saved = collections.Counter()
        for n in range(300):

            def give(side):
                dn, line, console = side
                if not FAULT:
                    return line.do(SET(dn, mail=f"{n}@example.org")).code == 0
                return (
                    console.ask(
                        "/api/change",
                        {
                            "ldif": f"dn: {dn}\nchangetype: modify\nreplace: mail\nmail: {n}@example.org\n"
                        },
                    )[0]
                    == 200
                )

            saved[sum(together(give, sides))] += 1
        if not saved[1] + saved[2]:
            raise Stop("no write was saved")
        check(not saved[2], "two entries got one address")
    return f"both writes were saved in {saved[2]} of 300 races"
