"""A cluster of two. Clients edit twenty accounts through s0, and s1 crashes. Those people
then sign in on s0, and a client lists all accounts. It is tried up to five times, since
the crash has to catch a write on its way.

Expected: in a cluster of two, either server answers reads alone.

Today: for as long as s1 is down, the people whose entries were being written get busy
(51) after 10 s, and so does every search of many entries. The control stops the writes
before the crash.

Cause: s0 shows a change once s1 has synced it, but it is common only once s1 reports
that it shows it too (Gatherer.ofQuorum). ReadLeases.readsAlone waives the lease, but
HeldReplies still waits for commonUsn, and a list of two cannot shrink without both
voters (SiteLists.mayChange).
"""

import collections
import time

from kit.base import (
    BIND,
    FAULT,
    SEARCH,
    SET,
    case,
    check,
    forked,
    person,
    together,
    user,
)
from kit.core import tiny_lab

STAFF = [f"u{n}" for n in range(20)]


@case
def main():
    with tiny_lab(
        2,
        entries=[person(uid) for uid in STAFF] + [person(f"p{n}") for n in range(3000)],
    ) as lab:

        def edit(uid):
            client = lab.admin("s0")
            for n in range(10**9):
                client.do(SET(user(uid), title=str(n)))

        for turn in range(1, 6):
            together(lab.admin, lab.ports)
            time.sleep(2)
            with forked(lambda some: together(edit, some), [STAFF[:10], STAFF[10:]]):
                time.sleep(2)
                if FAULT:
                    lab.kill("s1")
            time.sleep(1)
            lab.kill("s1")
            time.sleep(5)
            binds = [
                (client, client.send(BIND(user(uid), "pw")))
                for uid in STAFF
                for client in [lab.client("s0")]
            ]
            listing = (
                lab.admin("s0").do(SEARCH("(objectClass=inetOrgPerson)", "uid")).code
            )
            codes = collections.Counter(
                client.wait(number).code for client, number in binds
            )
            if set(codes) != {0} or listing:
                break
            lab("start", "s1")
    check(set(codes) == {0}, "people cannot sign in on the server that is left")
    check(listing == 0, "the accounts cannot be listed")
    return f"in turn {turn}, sign-ins got {dict(codes)} and the listing got {listing}"
