"""No fault. Two clients on two servers of one site try to take each of 100 beds at the
same moment, by one modify that deletes the value "free" and adds their own name. This
is LDAP's usual compare-and-set.

Expected: for each bed exactly one succeeds, and the bed has that one's name. The other
gets noSuchAttribute (16).

Today: both succeed, and the bed has both names. In the control both clients use one
server.

Cause: a delete and add goes to the owner only if the value is a number.
"""

from kit.base import BASE, FAULT, case, check
from kit.core import find_owner, tiny_lab
from kit.known import SWAP
from kit.sites import steady

BEDS = [
    (
        f"cn=bed{n},{BASE}",
        {"objectClass": "device", "cn": f"bed{n}", "description": "free"},
    )
    for n in range(100)
]


@case
def main():
    with tiny_lab(3, entries=BEDS) as lab:
        steady(lab)
        find_owner(lab)
        clients, won = {
            "ann": lab.admin("s1"),
            "bob": lab.admin("s2" if FAULT else "s1"),
        }, {}
        for dn, _ in BEDS:
            sent = {
                name: client.send(SWAP(dn, "description", "free", name))
                for name, client in clients.items()
            }
            won[dn] = [
                name
                for name, number in sent.items()
                if clients[name].wait(number).code == 0
            ]
        entries = lab.settle()
    twice = sum(len(names) > 1 for names in won.values())
    check(not twice, "two clients took one bed")
    check(sum(map(bool, won.values())) >= 90, "over a tenth of the beds went to nobody")
    check(
        all(entries[dn]["description"] == names for dn, names in won.items() if names),
        "a bed lacks the name of a client that took it",
    )
    return f"{twice} of {len(BEDS)} beds were taken twice"
