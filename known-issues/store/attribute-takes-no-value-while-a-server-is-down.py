"""One server of three is down. A job keeps a netgroup of 10,000 hosts up to date by
deleting and adding values, and has replaced them 28 times by now, as a month of nightly
runs would. Then it adds one more host.

Expected: the add is saved, since two servers and most voters are up, and the entry is
small.

Today: it gets adminLimitExceeded (11), as does every new value of that attribute until
the server returns or is removed. The control leaves that server up.

Cause: Forgetting.addTo forgets removed values only once every server has answered a
roll call, and refuses new ones from 262,144 remembered.
"""

import time

from kit.base import FAULT, Lab, MOD, case, check, group
from kit.heavy import SMALLEST

NETGROUP = group("hosts")


def hosts(night):
    return [f"(h{night}-{n},,)" for n in range(10_000)]


@case
def main():
    with Lab(
        3,
        entries=[
            (
                NETGROUP,
                {
                    "objectClass": "nisNetgroup",
                    "cn": "hosts",
                    "nisNetgroupTriple": hosts(0),
                },
            )
        ],
        **SMALLEST,
    ) as lab:
        lab.settle()
        if FAULT:
            lab.kill("s2")
        client = lab.admin("s0")
        for night in range(1, 29):
            client.must(MOD(NETGROUP, "delete", "nisNetgroupTriple", hosts(night - 1)))
            if code := client.answer(
                MOD(NETGROUP, "add", "nisNetgroupTriple", hosts(night))
            ).code:
                break
        time.sleep(5)
        last = client.answer(MOD(NETGROUP, "add", "nisNetgroupTriple", "(new,,)")).code
        check(not code and not last, "the netgroup takes no new host")
        return f"the add of night {night} got {code}, and that of one host {last}"
