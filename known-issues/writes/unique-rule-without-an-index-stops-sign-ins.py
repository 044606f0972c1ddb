"""A directory of 200,000 accounts has a unique rule on `mobile`, which has no index. A
client gives one account 60 numbers, and meanwhile another client changes that account's
`l`. There is no fault. (In a directory of 12 million entries, one number costs as
much.)

Expected: that write is slow, as docs/ldap.md says, or is refused. Every server goes on
signing people in, and saving other writes.

Today: the owner of conditional writes does nothing else for as long as 60 scans take.
Sign-ins wait for 3 to 5 s, or get busy (51), and it saves no write. The control leaves
out the second client.

Cause: Attempt.check runs on the replica's thread. If the entry has changed since
Attempt.prepare it calls plan again there, and UniqueValues.requireFree then reads all
entries once for each value. Only an entry with thousands of values (slowToPlan) is sent
back to another thread.
"""

import time

from kit.base import ADD, FAULT, Lab, SET, case, check, later, person, timed, user
from kit.heavy import SMALLEST, accounts


@case
def main():
    with Lab(3, file=accounts(200_000, person("bo")), **SMALLEST) as lab:
        lab.admin().must(
            ADD(
                (
                    "cn=one-phone,cn=config",
                    {"objectClass": "ratchetUniqueRule", "ratchetAttribute": "mobile"},
                )
            )
        )
        lab.admin().answer(SET(user("bo"), mobile="1"))
        write = later(
            lab.admin(timeout=100).do,
            SET(user("bo"), mobile=[f"555 01{n:02}" for n in range(60)]),
        )

        def sign_ins(name):
            results = []
            while not write.done():
                results.append(timed(lambda: lab.signs_in(name, user("ann"))))
                time.sleep(0.1)
            return results

        watchers = {name: later(sign_ins, name) for name in lab.ports}
        time.sleep(1)
        if FAULT:
            lab.admin("s1").must(SET(user("bo"), l="Ward 5"))
        code = write.result().code
        results = [
            result for watcher in watchers.values() for result in watcher.result()
        ]
        failed, longest = sum(code != 0 for code, _ in results), max(
            (seconds for _, seconds in results), default=0
        )
        check(not failed and longest < 1.5, "sign-ins failed, or took over 1.5 s")
        return f"the write got {code}; {failed} of {len(results)} sign-ins failed, and the longest took {longest:.1f} s"
