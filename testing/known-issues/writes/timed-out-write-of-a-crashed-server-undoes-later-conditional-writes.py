"""One site of three. A server that is not the owner takes a reset of a counter and a new
password, and crashes before another server has them. The client gets no answer, and
closes. While that server is down, clients draw five numbers by increments, and set another
password with an assertion on `uSNChanged`, as the help desk's page does. All are saved.
Then the server is started again.

Promise (ldap.md): "A write that was already made may still appear, and loses to any later
write." And no acknowledged conditional write is lost. The known issues except only a write
from a site that is out of reach.

Today: both old writes win, however long the server was down. The saved password stops
working, the abandoned one signs in, and the same five numbers are drawn again. In the
control, the server crashes before the two writes are sent.

Cause: DependentEdits and LeastVersions give a conditional write the version that it read,
so that it loses to every plain write that the owner has not seen. That includes one which
was never acknowledged, and waits in a crashed server's journal.
"""

import time

from kit.base import FAULT, MOD, SET, Client, case, check, person, ssha, user
from kit.core import IF, cut, find_owner, tiny_lab
from kit.sites import Network

ANN, COUNTER = user("ann"), user("next")
ENTRIES = [
    person("ann"),
    person("next", objectClass=["inetOrgPerson", "shadowAccount"], shadowMax="100"),
]


def draw(client: Client) -> list[str]:
    numbers = []
    for _ in range(5):
        client.must(MOD(COUNTER, "increment", "shadowMax", "1"))
        numbers += client.get(COUNTER, "shadowMax")["shadowmax"]
    return numbers


@case
def main() -> str:
    with tiny_lab(3, entries=ENTRIES) as lab, Network(lab, 1) as network:
        owner = find_owner(lab)
        server, other = sorted(set(lab.ports) - {owner})
        first = lab.admin(server)
        first.must(SET(ANN, userPassword=ssha("pw")))
        first.must(SET(COUNTER, shadowMax="100"))
        # Widens the moment between the server's own write and its witness's.
        cut(network, server, [owner, other])
        if FAULT:
            first.send(SET(COUNTER, shadowMax="100"))
            first.send(SET(ANN, userPassword=ssha("abandoned")))
        time.sleep(0.2)
        lab.kill(server)
        first.close()
        cut(network, server, [owner, other], on=False)
        time.sleep(3)

        client = lab.admin(other)
        before = draw(client)
        usn = client.get(ANN, "uSNChanged")["usnchanged"][0]
        client.must(SET(ANN, userPassword=ssha("saved")), IF(f"(uSNChanged={usn})"))
        network.start(server)
        lab.settle()
        after = draw(client)
        works = [
            pw for pw in ("saved", "abandoned") if not lab.signs_in(other, ANN, pw)
        ]
    check(not set(before) & set(after), "numbers were drawn twice")
    check(works == ["saved"], "an abandoned password replaced a later, saved one")
    return f"the numbers were {before} and then {after}; {works} signs in"
