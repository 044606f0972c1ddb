"""Three sites of two. A rule makes `mail` unique. The whole WAN is down for 7 s. As the
cut begins, two sites are each sent a new account with the same address.

Expected: "A server that cannot reach the owner waits once for 10 s". So both wait for
the heal, and one gets (19).

Today: both succeed, well within 10 s. The control has no cut.

Cause: Forwarding.advance waits only OwnerTiming.dial (1.5 s), not `search` (10 s), once
OwnerSearch says UNABLE, as it does when dials fail and its own sounding of the voters
has had no answer for 3 s. Update.route takes that as leave to check only locally.
"""

import time

from kit.base import ADD, FAULT, case, check, person
from kit.core import find_owner, tiny_lab, unique
from kit.known import split_now
from kit.sites import steady


@case
def main():
    with tiny_lab(6, 3) as lab:
        steady(lab)
        unique(lab, "mail")
        owner = int(find_owner(lab)[1:]) % 3
        clients = [lab.admin(f"s{n}") for n in range(3) if n != owner]
        for n, client in enumerate(clients):
            client.must(ADD(person(f"warm{n}", mail=f"warm{n}@example.org")))
        began = time.time()
        if FAULT:
            split_now(lab, ["s0", "s3"], ["s1", "s4"])
        time.sleep(0.5)
        numbers = [
            client.send(ADD(person(f"ann{n}", mail="ann@example.org")))
            for n, client in enumerate(clients)
        ]
        time.sleep(6.5)
        split_now(lab, list(lab.ports))
        codes = [client.wait(number).code for client, number in zip(clients, numbers)]
        took = time.time() - began - 0.5
        holders = [
            dn
            for dn, entry in lab.settle().items()
            if entry.get("mail") == ["ann@example.org"]
        ]
        check(
            len(holders) < 2 or took >= 10,
            "two entries got the unique value, and no server had waited for 10 s",
        )
    return f"the adds got {codes} within {took:.1f} s, and {len(holders)} entries have the address"
