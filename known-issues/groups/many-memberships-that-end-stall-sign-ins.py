"""A group has 70,000 members whose memberships all end at one moment, as at the end of a
contract or a term. Meanwhile ann, who is in no group, keeps signing in on each server.
There is no fault.

Expected: her sign-ins are not held up, and the removals are saved soon.

Today: on a busy machine, single sign-ins take 6 to 20 s, and the removals take over a
minute. On a quiet one the longest takes 1 s, against 0.1 s in the control, and the case
passes. In the control the members have no ends, and a client removes them at that
moment, 5,000 at a time as the server does.

Cause: every sign-in calls Configuration.current, and so EndedMembers.now, several
times. After each write to the group, each thread that gets there loads and parses all
its ends again (EntriesOfClass.refreshed). MemberExpiry keeps writing to it, from all
servers at once, faster than such a pass ends.
"""

import time

import ldap

from kit.base import (
    FAULT,
    Lab,
    MOD,
    case,
    check,
    encoded,
    group,
    later,
    person,
    team,
    timed,
    together,
    user,
)
from kit.heavy import SMALLEST, accounts

MEMBERS = 70_000


def people(first, count):
    return [user(f"p{n}") for n in range(first, first + count)]


@case
def main():
    with Lab(
        3, file=accounts(MEMBERS, team("term", user("bo")), person("bo")), **SMALLEST
    ) as lab:
        admin, end = lab.admin(), int(time.time()) + 75
        text = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(end))
        for first in range(0, MEMBERS, 10_000):
            mods = [(ldap.MOD_ADD, "member", encoded(people(first, 10_000)))]
            admin.must(
                (
                    "modify_ext",
                    group("term"),
                    mods
                    + [
                        (
                            ldap.MOD_ADD,
                            "ratchetMemberEnd",
                            encoded([f"{text} {dn}" for dn in people(first, 10_000)]),
                        )
                    ]
                    * FAULT,
                )
            )
        time.sleep(max(0, end - time.time()))
        if not FAULT:
            later(
                lambda: [
                    admin.must(
                        MOD(group("term"), "delete", "member", people(first, 5000))
                    )
                    for first in range(0, MEMBERS, 5000)
                ]
            )
        stop = time.time() + 60

        def sign_ins(name):
            results = []
            while time.time() < stop:
                results.append(timed(lambda: lab.signs_in(name, user("ann"))))
                time.sleep(0.1)
            return results

        results = [result for each in together(sign_ins, lab.ports) for result in each]
        failed, longest = sum(code != 0 for code, _ in results), max(
            seconds for _, seconds in results
        )
        check(not failed and longest < 5, "sign-ins failed, or took over 5 s")
        left = len(
            lab.admin()
            .get(group("term"), "ratchetMemberEnd")
            .get("ratchetmemberend", [])
        )
        check(not left, "the removals are not saved after a minute")
        return (
            f"{failed} of {len(results)} sign-ins failed, and the longest took {longest:.1f} s; "
            f"{left} ends are still stored after a minute; {lab.survived()}"
        )
