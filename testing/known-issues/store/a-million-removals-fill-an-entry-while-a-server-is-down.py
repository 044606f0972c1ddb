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

import ldap

from case import FAULT, case
from entries import BASE, Call, entry, modify
from small_lab import small_lab

NETGROUP = f"cn=hosts,{BASE}"


def hosts(night: int) -> list[str]:
    return [f"(h{night}-{n},,)" for n in range(10_000)]


def edit(how: int, triples: list[str]) -> Call:
    return modify(NETGROUP, (how, "nisNetgroupTriple", triples))


@case
def main() -> tuple[bool, str]:
    group = entry(
        NETGROUP, objectClass="nisNetgroup", cn="hosts", nisNetgroupTriple=hosts(0)
    )
    with small_lab(3, [group]) as lab:
        lab.settle()
        lab.crash("s2")
        client = lab.admin()
        for night in range(1, 106 if FAULT else 29):
            client.must(edit(ldap.MOD_DELETE, hosts(night - 1)))
            if (code := client.answer(edit(ldap.MOD_ADD, hosts(night))).code) != 0:
                break
        time.sleep(5)
        last = client.answer(edit(ldap.MOD_ADD, ["(new,,)"])).code
    return (
        code == last == 0,
        f"the add of night {night} got {code}, and that of one host {last}",
    )
