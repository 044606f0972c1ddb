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

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from case import FAULT, case
from entries import PASSWORD, bind, find, person, replace, user
from small_lab import Client, small_lab

STAFF = [f"u{n}" for n in range(20)]


def edit(client: Client, uid: str, enough: Event) -> None:
    while not enough.is_set():
        client.do(replace(user(uid), title=str(time.time())))


@case
def main() -> tuple[bool, str]:
    people = map(person, STAFF + [f"p{n}" for n in range(3000)])
    with small_lab(2, people) as lab, ThreadPoolExecutor(2 * len(STAFF)) as pool:
        for turn in range(1, 6):
            lab.await_health()
            enough = Event()
            for uid in STAFF:
                pool.submit(edit, lab.admin(), uid, enough)
            time.sleep(2)
            if not FAULT:
                enough.set()
                time.sleep(1)
            lab.crash("s1")
            enough.set()
            time.sleep(5)
            binds = pool.map(
                lambda uid: Client(lab.urls["s0"], 20)
                .do(bind(user(uid), PASSWORD))
                .code,
                STAFF,
            )
            listing = lab.admin().do(find("(objectClass=inetOrgPerson)")).code
            codes = Counter(binds)
            if not (right := set(codes) == {0} and listing == 0):
                break
            lab.lab("start", "s1")
    return (
        right,
        f"in turn {turn}, sign-ins got {dict(codes)} and the listing got {listing}",
    )
