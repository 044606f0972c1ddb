"""Four OpenLDAP consumers copy the members of a group, who have each been renamed once. An edit of
another group brings a whole result. Each consumer is stopped with SIGTERM during that, and started
again, up to 40 times. This is a race, so it can miss. (Control: SIGKILL at the same moments.)

Expected: each holds every member once. Seen: one also holds a member below cn=UUID, who signs in.

Cause: while slapd shuts down, its search by entryUUID fails, and it adds the entry in hand.
OpenLdapDelivery.clearName sends that entry below a new shelf, where the add succeeds.
"""

import contextlib
import re
import signal
import time
from lib import ADMIN, FAULT, MOD, RENAME, Lab
from lib import case, check, group, person, team, together, until, user
from slapd_lib import consumer

COUNT = 300


def interrupt(slapd):
    end = time.time() + 45
    for _ in range(40):
        slapd.start("sync")
        until(lambda: b"DN: uid=" in slapd.log.read_bytes(), 1, 0.002)
        slapd.stop(signal.SIGTERM if FAULT else signal.SIGKILL)
        if time.time() > end:
            break
    slapd.start()


def has_twin(slapd):
    people = re.findall(rb"^sn: (.*)", slapd.export(), re.M)
    return len(people) > len(set(people))


@case
def main():
    people = [person(f"u{n}") for n in range(COUNT)]
    groups = [team("vpn", *[dn for dn, _ in people]), team("other", ADMIN)]
    wanted = f"(memberOf={group('vpn')})"
    with Lab(2, entries=people + groups, heap="400m") as lab:
        admin = lab.admin()
        for n in range(COUNT):
            admin.must(RENAME(user(f"u{n}"), user(f"v{n}")))
        with contextlib.ExitStack() as stack:
            copies = [
                stack.enter_context(consumer(lab, wanted=wanted, number=n))
                for n in range(4)
            ]
            for slapd in copies:
                slapd.await_sign_in(f"v{COUNT - 1}")
                slapd.stop()
            admin.must(MOD(group("other"), "add", "member", user("v0")))
            together(interrupt, copies)
            check(
                until(lambda: not any(map(has_twin, copies)), 10, 1),
                "a consumer holds a user twice",
            )
