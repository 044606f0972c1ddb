"""Ann's and Bob's memberships of one group have ends. In a cut, the far site extends Ann's
by an hour. The near site then moves Bob's end, and later ends Ann's membership at its
old time.

Expected: after the heal Ann is a member, with the extension, and Bob has his new end.

Today: Ann's saved extension is lost, though nobody touched her membership afterwards.
The control leaves Bob's end alone.

Cause: the server's removal takes a version that beats all of the group's ends, and so
Bob's, which is later than the extension.
"""

import time

from kit.base import FAULT, MOD, Stop, case, check, group, person, team, user
from kit.core import tiny_lab
from kit.known import heal
from kit.recovery import generalized
from kit.sites import steady

TEAM = group("locums")


def ends(uid, seconds):
    return MOD(TEAM, "add", "ratchetMemberEnd", f"{generalized(seconds)} {user(uid)}")


@case
def main():
    with tiny_lab(
        4,
        2,
        [
            person("ann"),
            person("bob"),
            person("cyd"),
            team("locums", user("ann"), user("bob"), user("cyd")),
        ],
    ) as lab:
        steady(lab)
        lab.admin().save([ends("bob", 3600), ends("ann", 25)], 1)
        due = time.time() + 25
        near, far = lab.split()
        far.must(ends("ann", 3600))
        time.sleep(0.5)
        if FAULT:
            near.must(ends("bob", 7200))
        if time.time() > due - 2:
            raise Stop("this host is too busy: the membership ended before the edits")
        time.sleep(due + 6 - time.time())
        entry = heal(lab)[TEAM]
        check(user("ann") in entry["member"], "the saved extension is lost")
        check(user("bob") in entry["member"], "Bob is no member")
    return f"the members are {[each.split(',')[0] for each in entry['member']]}"
