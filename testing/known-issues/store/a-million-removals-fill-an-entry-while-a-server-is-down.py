"""One server of three is down. A job keeps a netgroup of 10,000 hosts up to date by
deleting and adding values, and has replaced them 105 times by now.

Expected: every add is saved, since two servers and most voters are up, and the entry
has few values.

Today: an add gets adminLimitExceeded (11), until the server returns or is removed, or
the attribute is replaced. The control stops after 28 times.

Cause: an entry's record keeps its removed values until every server has seen them, and
they count towards its 16 MiB (Forgetting, EntrySize).
"""

import time

from kit.base import FAULT, Lab, MOD, case, check, group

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
        heap="512m",
        settings=["cache-size=64M"],
    ) as lab:
        lab.settle()
        lab.kill("s2")
        client = lab.admin("s0")
        for night in range(1, 106 if FAULT else 29):
            client.must(MOD(NETGROUP, "delete", "nisNetgroupTriple", hosts(night - 1)))
            if code := client.answer(
                MOD(NETGROUP, "add", "nisNetgroupTriple", hosts(night))
            ).code:
                break
        time.sleep(5)
        last = client.answer(MOD(NETGROUP, "add", "nisNetgroupTriple", "(new,,)")).code
        check(not code and not last, "the netgroup takes no new host")
        return f"the add of night {night} got {code}, and that of one host {last}"
